-- The keys of administrators' requests that were carried out. A frozen coordinator serves its copy of one when
-- it thaws, and must not undo what was done since.
CREATE TABLE deeds (key text PRIMARY KEY);
