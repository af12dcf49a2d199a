-- A deleted cohort keeps its sample IDs only while a job needs them, and they count against its owner's quota.

-- OFFSET makes PostgreSQL find the jobs by their cohort, and not among all that are not deleted.
CREATE FUNCTION labels_are_needed(cohort text) RETURNS boolean LANGUAGE plpgsql SET enable_seqscan = off AS $$
BEGIN
    RETURN EXISTS (SELECT FROM (SELECT deleted FROM jobs WHERE a = cohort OFFSET 0) AS j WHERE NOT deleted)
        OR EXISTS (SELECT FROM (SELECT deleted FROM jobs WHERE b = cohort OFFSET 0) AS j WHERE NOT deleted);
END $$;

-- Accepting a job holds the cohort's row, and a function looks at the jobs afresh after waiting for that.
CREATE FUNCTION drop_labels() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.marker_labels = NULL;
    IF NOT labels_are_needed(NEW.id) THEN
        NEW.sample_labels = NULL;
    END IF;
    RETURN NEW;
END $$;
CREATE TRIGGER drop_labels BEFORE UPDATE OF state ON cohorts FOR EACH ROW
    WHEN (OLD.state = 'ready' AND NEW.state = 'deleted') EXECUTE FUNCTION drop_labels();

CREATE OR REPLACE FUNCTION total_cohorts() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF OLD.state IN ('staging', 'ready') THEN
        INSERT INTO totals VALUES (OLD.user_name, NULL, 0, -OLD.size_bytes);
    ELSIF octet_length(OLD.sample_labels) > 0 THEN
        INSERT INTO totals VALUES (OLD.user_name, NULL, 0, -octet_length(OLD.sample_labels));
    END IF;
    IF NEW.state IN ('staging', 'ready') THEN
        INSERT INTO totals VALUES (NEW.user_name, NULL, 0, NEW.size_bytes);
    ELSIF octet_length(NEW.sample_labels) > 0 THEN
        INSERT INTO totals VALUES (NEW.user_name, NULL, 0, octet_length(NEW.sample_labels));
    END IF;
    RETURN NULL;
END $$;
DROP TRIGGER total_changed ON cohorts;
CREATE TRIGGER total_changed AFTER INSERT OR DELETE OR UPDATE OF user_name, state, size_bytes, sample_labels ON cohorts
    FOR EACH ROW EXECUTE FUNCTION total_cohorts();

INSERT INTO totals
SELECT user_name, NULL, 0, sum(octet_length(sample_labels)) FROM cohorts
WHERE state IN ('deleted', 'collected') AND sample_labels IS NOT NULL GROUP BY 1;
