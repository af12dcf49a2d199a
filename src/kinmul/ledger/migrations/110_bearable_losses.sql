-- How many workers the pool could lose, when the job was accepted, and still have two machines to check it.
ALTER TABLE jobs ADD COLUMN bearable_losses integer;
