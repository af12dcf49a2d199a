-- A repair leaves its job's progress as it was, and so says here why it stands still.
ALTER TABLE jobs ADD COLUMN repair_waits_for text;
