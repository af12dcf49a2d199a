-- A temporary cohort holds numbers that a job needs, such as PC-Relate's model, and goes with its last job.
ALTER TABLE cohorts ADD is_temporary boolean NOT NULL DEFAULT false;
CREATE INDEX temporary_cohorts ON cohorts (touched_at)
    WHERE is_temporary AND state = 'ready' AND name IS NULL AND NOT lost_name;
