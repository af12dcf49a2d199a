-- Since when no coordinator has heard from a worker, although others of the pool answer.
ALTER TABLE members ADD silent_since timestamptz;
