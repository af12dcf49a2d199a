-- The last number on which a change was confirmed without its mark. It was replicated before it was noted here.
ALTER TABLE marks ADD COLUMN confirmed bigint NOT NULL DEFAULT 0;
