-- What a gateway and a worker on another machine both counted in a chunk, once the store had it. A chunk
-- without these is read and counted by two workers when its upload is completed.
ALTER TABLE upload_chunks ADD COLUMN max_square_norm bigint, ADD COLUMN missing bigint;
