-- The digest of a cohort's first input chunk, by which an upload finds what its user has stored already.
ALTER TABLE cohorts ADD first_chunk text;
CREATE INDEX cohorts_by_first_chunk ON cohorts (user_name, first_chunk, touched_at) WHERE state = 'ready';
