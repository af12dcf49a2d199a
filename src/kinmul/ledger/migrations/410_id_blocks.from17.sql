-- A large cohort's sample IDs, as `data/id_blocks.py` packs them. Its `sample_labels` then have `true` in place
-- of each list, at which an earlier coordinator fails. No block is ever replaced: other IDs have another digest.
CREATE TABLE id_blocks (
    cohort text NOT NULL REFERENCES cohorts ON DELETE CASCADE,
    digest text COLLATE "C" NOT NULL,
    block  integer NOT NULL,
    sealed bytea NOT NULL,
    PRIMARY KEY (cohort, block, digest)
);
ALTER TABLE id_blocks ALTER sealed SET STORAGE EXTERNAL, SET (toast_tuple_target = 8160);
ALTER TABLE cohorts ADD id_bytes bigint NOT NULL DEFAULT 0;  -- of its blocks. `size_bytes` includes them

-- The blocks go with the other sample labels. Triggers run in the order of their names.
CREATE FUNCTION drop_labels_in_blocks() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    DELETE FROM id_blocks WHERE cohort = NEW.id;
    NEW.id_bytes = 0;
    RETURN NEW;
END $$;
CREATE TRIGGER drop_labels_in_blocks BEFORE UPDATE OF state, sample_labels ON cohorts FOR EACH ROW
    WHEN (NEW.id_bytes > 0 AND NEW.state <> 'staging' AND NEW.sample_labels IS NULL)
    EXECUTE FUNCTION drop_labels_in_blocks();

-- Like those, they count against their owner's quota while a job keeps them.
CREATE FUNCTION total_kept_blocks() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF OLD.id_bytes > 0 AND OLD.state NOT IN ('staging', 'ready') THEN
        INSERT INTO totals VALUES (OLD.user_name, NULL, 0, -OLD.id_bytes);
    END IF;
    IF NEW.id_bytes > 0 AND NEW.state NOT IN ('staging', 'ready') THEN
        INSERT INTO totals VALUES (NEW.user_name, NULL, 0, NEW.id_bytes);
    END IF;
    RETURN NULL;
END $$;
CREATE TRIGGER total_kept_blocks AFTER INSERT OR DELETE OR UPDATE OF user_name, state, sample_labels ON cohorts
    FOR EACH ROW EXECUTE FUNCTION total_kept_blocks();

CREATE OR REPLACE VIEW pinned_cohorts AS
SELECT id, user_name, size_bytes - coalesce(octet_length(sample_labels), 0) - id_bytes AS bytes
FROM cohorts WHERE state = 'deleted' AND (has_heir(id, lineage) OR id IN (
    SELECT unnest(ARRAY(SELECT json_array_elements(facts -> 'earlier') ->> 0 FROM cohorts WHERE id = read.id) || id)
    FROM (SELECT DISTINCT id FROM job_inputs) AS read)) IS TRUE;
