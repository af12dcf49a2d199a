-- Deleting a cohort drops the unfinished batches that were to follow it, since each has its last rows.
CREATE INDEX cohorts_open_batches ON cohorts (base) WHERE state = 'staging' AND base IS NOT NULL;
