-- For each run of the ledger's server, its first number and the one before. It has issued none in between.
CREATE TABLE mark_gaps (
    run  text PRIMARY KEY,
    low  bigint NOT NULL,
    high bigint NOT NULL UNIQUE
);
