-- The last number that the monitors' nodes of a large store were asked to write down. See integrity/stamps.py.
ALTER TABLE marks ADD stamped bigint DEFAULT 0 NOT NULL;
