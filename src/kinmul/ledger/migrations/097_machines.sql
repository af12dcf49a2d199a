-- Where each worker last ran. A row outlasts its worker's leaving, until an administrator forgets it, so that
-- a pool does not count as one machine merely because its others have been stopped.
CREATE TABLE machines (
    worker  text PRIMARY KEY,
    machine text NOT NULL
);
INSERT INTO machines SELECT name, machine FROM members;
