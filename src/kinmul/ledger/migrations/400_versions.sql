-- A grown cohort is a new row, which shares the full chunks of its base. See journal/cohorts-that-grow.md.
-- A cohort is 'inherited' if it was deleted and a later version still has its chunks.
ALTER TABLE cohorts
    ADD base text,  -- the version that it was appended to
    ADD lineage text,  -- the first version's ID, in all versions of a cohort that has grown
    ADD shared_samples integer NOT NULL DEFAULT 0,  -- those in its earlier versions' chunks
    ADD chunk_bytes bigint,  -- of a grown cohort: `size_bytes` without the labels
    ADD batch_digest text,
    DROP CONSTRAINT cohorts_state_check,
    ADD CHECK (state IN ('staging', 'ready', 'deleted', 'inherited', 'collected'));
CREATE INDEX cohorts_by_lineage ON cohorts (lineage, state, samples) WHERE lineage IS NOT NULL;

-- The cohorts that a job or a repair reads, or that a table needs until it is archived.
CREATE VIEW job_inputs AS
SELECT unnest(ARRAY[coalesce(repair_a, a), coalesce(repair_b, b)]) AS id FROM jobs WHERE active
UNION ALL (
    SELECT unnest(ARRAY[coalesce(repair_a, a), coalesce(repair_b, b)]) FROM jobs WHERE tiles_unarchived > 0
    EXCEPT TABLE erased_cohorts);

-- Whether a ready version lists this cohort among its earlier ones.
CREATE FUNCTION has_heir(cohort text, first_version text) RETURNS boolean
LANGUAGE plpgsql STABLE STRICT SET enable_seqscan = off AS $$
BEGIN
    PERFORM FROM cohorts WHERE lineage = first_version AND state = 'ready' AND strpos(facts::text, cohort) > 0
    ORDER BY samples DESC LIMIT 1;
    RETURN FOUND;
END $$;

-- The deleted cohorts that must stay in the store, since a job or a later version reads their chunks.
CREATE OR REPLACE VIEW pinned_cohorts AS
SELECT id, user_name, size_bytes - coalesce(octet_length(sample_labels), 0) AS bytes
FROM cohorts WHERE state = 'deleted' AND (has_heir(id, lineage) OR id IN (
    SELECT unnest(ARRAY(SELECT json_array_elements(facts -> 'earlier') ->> 0 FROM cohorts WHERE id = read.id) || id)
    FROM (SELECT DISTINCT id FROM job_inputs) AS read)) IS TRUE;
CREATE OR REPLACE VIEW pinned_bytes AS
SELECT deleted.user_name, bytes FROM (SELECT id, user_name FROM cohorts WHERE state = 'deleted' OFFSET 0) AS deleted,
    LATERAL (SELECT bytes FROM pinned_cohorts WHERE id = deleted.id OFFSET 0) AS pinned;

-- When the newest version goes, the collector must judge again those that were kept for it.
CREATE FUNCTION release_bases() RETURNS trigger LANGUAGE plpgsql SET enable_seqscan = off AS $$
BEGIN
    IF NOT has_heir(OLD.id, OLD.lineage) THEN
        UPDATE cohorts SET state = 'deleted'
        WHERE lineage = OLD.lineage AND state = 'inherited' AND NOT has_heir(id, lineage);
    END IF;
    RETURN NULL;
END $$;
CREATE TRIGGER release_bases AFTER UPDATE OF state ON cohorts FOR EACH ROW
    WHEN (OLD.lineage IS NOT NULL AND (OLD.state, NEW.state) IN (('ready', 'deleted'), ('deleted', 'collected')))
    EXECUTE FUNCTION release_bases();
CREATE TRIGGER release_bases_of_forgotten AFTER DELETE ON cohorts FOR EACH ROW
    WHEN (OLD.lineage IS NOT NULL) EXECUTE FUNCTION release_bases();

-- Inherited chunks count against their owner's quota, and in the store's room.
CREATE FUNCTION total_inherited() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF OLD.state = 'inherited' THEN
        INSERT INTO totals VALUES (OLD.user_name, NULL, 0, -coalesce(OLD.chunk_bytes, OLD.size_bytes));
    END IF;
    IF NEW.state = 'inherited' THEN
        INSERT INTO totals VALUES (NEW.user_name, NULL, 0, coalesce(NEW.chunk_bytes, NEW.size_bytes));
    END IF;
    RETURN NULL;
END $$;
CREATE TRIGGER total_inherited AFTER INSERT OR DELETE OR UPDATE OF state ON cohorts
    FOR EACH ROW EXECUTE FUNCTION total_inherited();
