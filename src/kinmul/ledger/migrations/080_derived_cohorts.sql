-- A derived cohort has some of the samples and markers of its parent, in chunks of its own.
-- Neither column is a foreign key, because a derived cohort may outlive its parent's row.
ALTER TABLE cohorts
    ADD parent text,
    ADD borrowed_from text,  -- the other user's cohort that it descends from, and lasts no longer than
    ADD CHECK (borrowed_from IS NULL OR NOT shared);
CREATE INDEX ON cohorts (parent) WHERE parent IS NOT NULL AND state IN ('staging', 'ready');
CREATE INDEX ON cohorts (borrowed_from) WHERE borrowed_from IS NOT NULL AND state IN ('staging', 'ready');
