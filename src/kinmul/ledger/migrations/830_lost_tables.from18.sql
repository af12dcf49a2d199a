-- `doctor` names the results that could not be repaired.
CREATE INDEX jobs_lost ON jobs (id) WHERE state = 'done' AND error IS NOT NULL;
