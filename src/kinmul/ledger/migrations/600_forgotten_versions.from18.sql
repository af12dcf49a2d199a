-- The audit log of a cohort covers all its versions, also those whose rows the collector has removed.
CREATE TABLE forgotten_versions (
    id text PRIMARY KEY,
    lineage text NOT NULL  -- the ID of the cohort's first version
);
CREATE INDEX forgotten_versions_by_lineage ON forgotten_versions (lineage);

CREATE FUNCTION note_forgotten_version() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO forgotten_versions VALUES (OLD.id, OLD.lineage) ON CONFLICT DO NOTHING;
    RETURN NULL;
END $$;
CREATE TRIGGER note_forgotten_version AFTER DELETE ON cohorts FOR EACH ROW
    WHEN (OLD.lineage IS NOT NULL) EXECUTE FUNCTION note_forgotten_version();
