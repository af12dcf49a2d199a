-- The digest last given for each chunk of an unfinished upload. A chunk that is replaced stays in the store
-- as long as its cohort, so it is counted against the quota.
CREATE TABLE upload_chunks (
    upload_id text NOT NULL REFERENCES cohorts ON DELETE CASCADE,
    chunk     integer NOT NULL,
    digest    text NOT NULL,
    PRIMARY KEY (upload_id, chunk)
);
