-- The backup snapshots that this ledger descends from. A backup does not copy this table, so a ledger that was
-- rebuilt, restored or rolled back never takes another one's snapshots for its own.
CREATE TABLE snapshots (
    position bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,  -- their order, which no clock can upset
    name     text NOT NULL UNIQUE,
    own      boolean NOT NULL  -- written from this ledger, and not inherited by a restore
);

-- The cohorts that the job's last repair read. They have the contents of a and b, which may be gone.
ALTER TABLE jobs ADD COLUMN repair_a text, ADD COLUMN repair_b text;
CREATE INDEX cohorts_by_digest ON cohorts ((facts ->> 'digest')) WHERE state = 'ready';

-- The cohorts that must stay in the store, even if deleted, because a job or a repair reads them.
CREATE VIEW pinned_cohorts AS
SELECT unnest(ARRAY[coalesce(repair_a, a), coalesce(repair_b, b)]) AS id FROM jobs WHERE active;
