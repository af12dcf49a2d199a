-- A job counts towards its researcher's share of the pool even if it is deleted as soon as it is done.
CREATE INDEX jobs_deleted_by_user ON jobs (user_name, accepted_at) WHERE deleted;
