-- Cohorts are reread in the background, as tables are.
ALTER TABLE cohorts
    ADD checked_at timestamptz NOT NULL DEFAULT now(),
    ADD damage text;  -- what the last reading found
CREATE INDEX cohorts_to_scrub ON cohorts (checked_at) WHERE state = 'ready' AND facts IS NOT NULL;
CREATE INDEX cohorts_damaged ON cohorts (id) WHERE damage IS NOT NULL;
