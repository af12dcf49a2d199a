-- What the bundled store's leading node last measured. The sizes count each object once, not once for each copy.
CREATE TABLE store_room (
    only_row       boolean PRIMARY KEY DEFAULT true CHECK (only_row),
    disk_bytes     bigint NOT NULL,  -- if the disks held nothing else
    capacity_bytes bigint NOT NULL,  -- beside what else they hold now
    free_bytes     bigint NOT NULL,
    measured_at    timestamptz NOT NULL
) WITH (fillfactor = 10);
