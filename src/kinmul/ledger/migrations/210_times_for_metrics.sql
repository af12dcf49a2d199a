-- When an upload began. It stays unknown for earlier ones.
ALTER TABLE cohorts ADD COLUMN begun_at timestamptz;
ALTER TABLE cohorts ALTER COLUMN begun_at SET DEFAULT now();
CREATE INDEX cohorts_by_upload_end ON cohorts (touched_at) WHERE state = 'ready' AND begun_at <= touched_at;

-- When a backup ended with all that a restore needs.
ALTER TABLE snapshots ADD COLUMN whole_at timestamptz;
