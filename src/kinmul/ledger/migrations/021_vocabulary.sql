-- The usual names for these things.
ALTER TABLE deeds RENAME TO idempotency_keys;
ALTER TABLE graves RENAME TO tombstones;
ALTER TABLE chunks RENAME TO tiles;
ALTER TABLE tiles RENAME chunk TO tile;
ALTER INDEX chunks_checked_at_idx RENAME TO tiles_checked_at_idx;
ALTER TABLE jobs RENAME worded TO request_hash;  -- of the request as it was written
ALTER TABLE jobs RENAME meant TO resolved_hash;  -- the same, with the cohorts' contents in place of their names

-- Constraints, and the indexes behind them, were named after those. Which exist depends on PostgreSQL's version.
DO $$
DECLARE
    old record;
    renamed text;
BEGIN
    FOR old IN
        SELECT conrelid::regclass AS owner, conname FROM pg_constraint
        WHERE connamespace = quote_ident(current_schema())::regnamespace AND conname ~ '^(deeds|graves|chunks|jobs_worded|jobs_meant)_'
    LOOP
        renamed := replace(replace(replace(old.conname, 'deeds', 'idempotency_keys'), 'graves', 'tombstones'), 'chunk', 'tile');
        renamed := replace(replace(renamed, 'worded', 'request_hash'), 'meant', 'resolved_hash');
        EXECUTE format('ALTER TABLE %s RENAME CONSTRAINT %I TO %I', old.owner, old.conname, renamed);
    END LOOP;
END $$;
