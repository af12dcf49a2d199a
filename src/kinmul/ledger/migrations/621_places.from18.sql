-- The places at which this very ledger has been reached, and the URLs of the bucket that it had last.
ALTER TABLE marks ADD places text[] NOT NULL DEFAULT '{}';
ALTER TABLE marks ADD buckets text[] NOT NULL DEFAULT '{}';
