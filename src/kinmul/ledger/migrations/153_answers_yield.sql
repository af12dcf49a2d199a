-- The job for whose growing answer this one has stopped, since the store has no room for both.
ALTER TABLE jobs ADD yields_to text;
