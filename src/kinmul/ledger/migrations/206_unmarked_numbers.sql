-- What had been issued before the numbers that get no mark. The store's marks are held against it.
ALTER TABLE marks ADD COLUMN unmarked_from bigint;
