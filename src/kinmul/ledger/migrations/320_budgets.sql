-- Room in the store is granted as budgets; see budgets.py. While a job runs, `table_bytes` is its budget, and
-- `waits_for_bytes` is the larger one that it has stopped for. Jobs that wait now go on, and ask again.
ALTER TABLE jobs
    DROP yields_to,
    ADD committed_bytes bigint NOT NULL DEFAULT 0,  -- kept up only until the job is done
    ADD granted_at timestamptz,  -- when it started or went on
    ADD restarted_at timestamptz,  -- when it last gave its room back
    ADD attempt text NOT NULL DEFAULT '',  -- follows the ID in its table's name; see `job_of`
    ADD workers json;  -- apart from `progress`, since it is long and seldom changes
ALTER TABLE segments ADD attempt text NOT NULL DEFAULT '';
UPDATE jobs SET waits_for_bytes = NULL,
    committed_bytes = (SELECT coalesce(sum(size_bytes), 0) FROM segments WHERE job_id = id)
WHERE active AND state = 'running';

-- The job for which room is being kept.
CREATE TABLE room_turn (
    only_row        boolean PRIMARY KEY DEFAULT true CHECK (only_row),
    job_id          text NOT NULL,
    since           timestamptz NOT NULL,
    until           timestamptz NOT NULL,
    largest_passing bigint NOT NULL
);

-- A claim reads the head of each user's queue, and the jobs that have begun. Its queries do not say `active`,
-- so that PostgreSQL cannot take the index that has all of them.
CREATE INDEX jobs_queued ON jobs (user_name, size_class, rank) WHERE state = 'queued';
CREATE INDEX jobs_queued_by_size ON jobs (table_bytes) WHERE state = 'queued';
CREATE INDEX jobs_begun ON jobs (user_name, size_class) WHERE state = 'running' OR repairing;

-- This noticed coordinators of commit fe26d86, which have been unable to commit since migration 240.
DROP TRIGGER mark_rounded_twice ON jobs;
DROP FUNCTION mark_rounded_twice;
ALTER TABLE jobs DROP claimed_epoch;
