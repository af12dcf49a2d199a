-- A row is a segment: the tiles of one task, end to end. Each earlier row is a segment of one tile.
ALTER TABLE tiles RENAME TO segments;
ALTER TABLE segments
    ADD following integer[] NOT NULL DEFAULT '{}',  -- its tiles after the first, which names it
    ADD index bytea NOT NULL DEFAULT '',  -- see protocol/segments.py
    ADD pack text,  -- the digest of the object that it shares with others, and where it begins in that
    ADD start bigint NOT NULL DEFAULT 0;
CREATE INDEX segments_of_several_tiles ON segments (job_id) WHERE following <> '{}';

ALTER TABLE unarchived_tiles RENAME TO unarchived_segments;
ALTER TABLE unarchived_segments ADD tiles integer NOT NULL DEFAULT 1;

-- These three hold only what is said again within seconds. So they are neither synced nor backed up.
CREATE UNLOGGED TABLE archive_leases (
    job_id        text PRIMARY KEY,
    archiver      text NOT NULL,
    lease_until   timestamptz NOT NULL,
    hurried_until timestamptz NOT NULL DEFAULT '-infinity'
);
CREATE UNLOGGED TABLE wanted_segments (  -- by readers who could not get them from their holders
    job_id text NOT NULL,
    tile   integer NOT NULL,
    until  timestamptz NOT NULL,
    PRIMARY KEY (job_id, tile)
);
CREATE UNLOGGED TABLE gateways (name text PRIMARY KEY, node_start text NOT NULL);
