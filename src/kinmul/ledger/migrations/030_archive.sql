-- Tiles stay on the workers that made and checked them, and are archived to the store behind the job.

-- Of the entries, and not of their compressed bytes. Tiles of earlier versions have none.
ALTER TABLE tiles ADD COLUMN entries_hash text;

-- The archive's backlog. A tile has a row here from its commit until the store has confirmed it.
CREATE TABLE unarchived_tiles (
    job_id     text NOT NULL REFERENCES jobs ON DELETE CASCADE,
    tile       integer NOT NULL,
    epoch      integer NOT NULL,  -- that committed it, so that news of an earlier copy changes nothing
    digest     text NOT NULL,
    size_bytes bigint NOT NULL,
    holders    text[] NOT NULL,
    awaited    boolean NOT NULL,  -- its job is not done before it is archived
    PRIMARY KEY (job_id, tile)
) WITH (autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 10000);

ALTER TABLE jobs
    ADD COLUMN tiles_committed  integer NOT NULL DEFAULT 0,  -- kept up only until the job is done
    ADD COLUMN tiles_decoded    integer NOT NULL DEFAULT 0,
    ADD COLUMN tiles_repeated   integer NOT NULL DEFAULT 0,
    ADD COLUMN tiles_unarchived integer NOT NULL DEFAULT 0,
    ADD COLUMN unarchived_bytes bigint NOT NULL DEFAULT 0,
    ADD COLUMN computed boolean NOT NULL DEFAULT false,  -- it needs no owner, and waits only for the archive
    ADD COLUMN no_room text;  -- what the store said when it refused a tile, until it takes one again
UPDATE jobs SET tiles_committed = (SELECT count(*) FROM tiles WHERE job_id = id) WHERE active;
CREATE INDEX jobs_unarchived ON jobs (accepted_at) WHERE tiles_unarchived > 0;

-- A table's inputs stay until it is archived. That outlasts its job if another job has reused the table.
CREATE OR REPLACE VIEW pinned_cohorts AS
SELECT unnest(ARRAY[coalesce(repair_a, a), coalesce(repair_b, b)]) AS id FROM jobs WHERE active
UNION ALL
SELECT unnest(ARRAY[coalesce(repair_a, a), coalesce(repair_b, b)]) FROM jobs WHERE tiles_unarchived > 0;

CREATE FUNCTION announce_archived() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_notify('ended', NEW.id || ' archived');
    RETURN NULL;
END $$;
CREATE TRIGGER announce_archived AFTER UPDATE ON jobs FOR EACH ROW
    WHEN (OLD.tiles_unarchived > 0 AND NEW.tiles_unarchived = 0 AND NEW.state = 'done')
    EXECUTE FUNCTION announce_archived();
