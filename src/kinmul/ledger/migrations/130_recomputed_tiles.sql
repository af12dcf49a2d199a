-- The tile was computed before, so the store may still have a rotten copy under its key.
ALTER TABLE unarchived_tiles ADD again boolean NOT NULL DEFAULT false;
