-- Every claim and every job's end asks whether the store refuses tiles, however long the backlog is.
CREATE INDEX jobs_refused ON jobs (id) WHERE no_room IS NOT NULL;
