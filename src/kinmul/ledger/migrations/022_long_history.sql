-- No request and no pass of maintenance may read more rows because the ledger has grown old.

-- Lists of jobs, and the search for a table to reuse.
DROP INDEX jobs_accepted_at_idx, jobs_user_name_accepted_at_idx, jobs_content_idx;
CREATE INDEX jobs_newest ON jobs (accepted_at) WHERE NOT deleted;
CREATE INDEX jobs_newest_by_user ON jobs (user_name, accepted_at) WHERE NOT deleted;
-- Nearly all jobs are done, so the two above serve for that state.
CREATE INDEX jobs_newest_by_state ON jobs (state, accepted_at) WHERE NOT deleted AND state <> 'done';
CREATE INDEX jobs_newest_by_user_and_state ON jobs (user_name, state, accepted_at)
    WHERE NOT deleted AND state <> 'done';
CREATE INDEX jobs_reusable ON jobs (user_name, content, accepted_at) WHERE NOT deleted AND state = 'done';

CREATE INDEX cohorts_newest_by_user ON cohorts (user_name, touched_at) WHERE state = 'ready';
CREATE INDEX cohorts_newest_shared ON cohorts (touched_at) WHERE state = 'ready' AND shared;

-- The collector looks at a job once, when it has been deleted, has failed or was cancelled. It then sets
-- `released`, and collects the job's table unless another job still reads it.
ALTER TABLE jobs ADD COLUMN released boolean NOT NULL DEFAULT false;
UPDATE jobs SET released = true WHERE collected;
DROP INDEX jobs_id_idx, jobs_deleted_at_idx;
CREATE INDEX jobs_to_release ON jobs (user_name) WHERE NOT released AND (deleted OR state IN ('failed', 'cancelled'));
CREATE INDEX jobs_to_forget ON jobs (deleted_at) WHERE deleted AND collected;
-- From now on a cohort's row goes when it is collected, or else with the last job that refers to it.
DELETE FROM cohorts c WHERE state = 'collected'
    AND NOT EXISTS (SELECT FROM jobs WHERE a = c.id) AND NOT EXISTS (SELECT FROM jobs WHERE b = c.id);

-- Each tombstone says when its prefix is next to be emptied. Those that exist are spread out, five a second.
ALTER TABLE tombstones ADD COLUMN scans integer NOT NULL DEFAULT 0, ADD COLUMN due_at timestamptz NOT NULL DEFAULT now();
UPDATE tombstones SET scans = 18, due_at = now() + random() * (SELECT count(*) FROM tombstones) * interval '0.2 s';
CREATE INDEX tombstones_new ON tombstones (due_at) WHERE scans = 0;
CREATE INDEX tombstones_old ON tombstones (due_at) WHERE scans > 0;

-- Running totals. Triggers only add rows, so they wait for no lock, and the collector sums the rows up from
-- time to time. A backup leaves this table out, since loading the others fills it again.
CREATE TABLE totals (
    user_name text NOT NULL,
    state     text,  -- of the jobs; NULL for cohorts
    jobs      bigint NOT NULL,
    bytes     bigint NOT NULL
);
CREATE INDEX ON totals (user_name);

CREATE FUNCTION bytes_held(job jobs) RETURNS bigint LANGUAGE sql IMMUTABLE AS $$
    SELECT CASE WHEN NOT job.collected AND job.state IN ('queued', 'running', 'done') THEN job.table_bytes ELSE 0 END
$$;
CREATE FUNCTION total_jobs() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF TG_OP <> 'INSERT' THEN
        INSERT INTO totals VALUES (OLD.user_name, OLD.state, -(NOT OLD.deleted)::int, -bytes_held(OLD));
    END IF;
    IF TG_OP <> 'DELETE' THEN
        INSERT INTO totals VALUES (NEW.user_name, NEW.state, (NOT NEW.deleted)::int, bytes_held(NEW));
    END IF;
    RETURN NULL;
END $$;
CREATE TRIGGER total_added_or_removed AFTER INSERT OR DELETE ON jobs FOR EACH ROW EXECUTE FUNCTION total_jobs();
CREATE TRIGGER total_changed AFTER UPDATE ON jobs FOR EACH ROW
    WHEN ((OLD.user_name, OLD.state, OLD.deleted, OLD.collected, OLD.table_bytes)
        <> (NEW.user_name, NEW.state, NEW.deleted, NEW.collected, NEW.table_bytes))
    EXECUTE FUNCTION total_jobs();

CREATE FUNCTION total_cohorts() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF OLD.state IN ('staging', 'ready') THEN
        INSERT INTO totals VALUES (OLD.user_name, NULL, 0, -OLD.size_bytes);
    END IF;
    IF NEW.state IN ('staging', 'ready') THEN
        INSERT INTO totals VALUES (NEW.user_name, NULL, 0, NEW.size_bytes);
    END IF;
    RETURN NULL;
END $$;
CREATE TRIGGER total_changed AFTER INSERT OR DELETE OR UPDATE OF user_name, state, size_bytes ON cohorts
    FOR EACH ROW EXECUTE FUNCTION total_cohorts();

INSERT INTO totals
SELECT user_name, state, count(*) FILTER (WHERE NOT deleted), sum(bytes_held(jobs)) FROM jobs GROUP BY 1, 2
UNION ALL
SELECT user_name, NULL, 0, sum(size_bytes) FROM cohorts WHERE state IN ('staging', 'ready') GROUP BY 1;

-- A deleted table stops counting at once, although it is in the totals until the collector comes by.
CREATE OR REPLACE FUNCTION stored_bytes(who text) RETURNS bigint LANGUAGE sql STABLE AS $$
    SELECT (SELECT coalesce(sum(bytes), 0) FROM totals WHERE user_name = who)
         - (SELECT coalesce(sum(bytes_held(t)), 0) FROM jobs t
            WHERE id = ANY (ARRAY(
                    SELECT table_id FROM jobs
                    WHERE user_name = who AND NOT released AND (deleted OR state IN ('failed', 'cancelled'))))
                AND NOT EXISTS (SELECT FROM jobs WHERE table_id = t.id AND NOT deleted OFFSET 0))
$$;

-- By default a table is vacuumed when a fifth of it is dead. The small indexes of what is active or due would by
-- then consist almost wholly of dead entries.
ALTER TABLE jobs SET (autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 10000);
ALTER TABLE cohorts SET (autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 10000);
ALTER TABLE tombstones SET (autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 10000);
