-- Until when a download of this table is taken to go on.
-- Its archiver may be another coordinator than the one that the reader calls.
ALTER TABLE archive_leases ADD read_until timestamptz NOT NULL DEFAULT '-infinity';
