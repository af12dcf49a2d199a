-- Heads are no longer elected, and it is the coordinators that record the workers.
DROP TABLE head;
DELETE FROM members WHERE quarantined IS NULL;
ALTER TABLE members ADD COLUMN pid integer NOT NULL DEFAULT 0, ADD COLUMN node_start text NOT NULL DEFAULT '';
