-- The free bytes that the store must have before a running job, whose answer has outgrown its room, goes on.
ALTER TABLE jobs ADD waits_for_bytes bigint;
