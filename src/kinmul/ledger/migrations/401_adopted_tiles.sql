-- A job on a grown cohort adopts tiles of an earlier result. See journal/reusing-an-earlier-result.md.
ALTER TABLE segments ADD source text;  -- the table under whose prefix its object lies, if that is another
ALTER TABLE jobs ADD tiles_adopted integer NOT NULL DEFAULT 0;

-- The sources of each table's segments.
CREATE TABLE loans (
    job_id text NOT NULL REFERENCES jobs,
    source text NOT NULL,
    PRIMARY KEY (job_id, source)
);
CREATE INDEX ON loans (source);

CREATE FUNCTION spare_loaned() RETURNS trigger LANGUAGE plpgsql SET enable_seqscan = off AS $$
BEGIN
    RETURN CASE WHEN NOT EXISTS (SELECT FROM loans WHERE source = split_part(NEW.prefix, '/', 2)) THEN NEW END;
END $$;
CREATE TRIGGER spare_loaned BEFORE INSERT ON tombstones FOR EACH ROW
    WHEN (starts_with(NEW.prefix, 'tables/')) EXECUTE FUNCTION spare_loaned();

-- A source that was collected, or even forgotten, gets its tombstone with its last borrower's.
CREATE FUNCTION return_loans() RETURNS trigger LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
    sources text[] := ARRAY(SELECT source FROM loans WHERE job_id = NEW.id);
BEGIN
    DELETE FROM loans WHERE job_id = NEW.id;
    INSERT INTO tombstones SELECT 'tables/' || source FROM unnest(sources) AS source
    WHERE (SELECT collected FROM jobs WHERE id = split_part(source, '_', 1)) IS NOT false
    ON CONFLICT DO NOTHING;
    RETURN NULL;
END $$;
CREATE TRIGGER return_loans AFTER UPDATE OF collected ON jobs FOR EACH ROW
    WHEN (NEW.collected AND NOT OLD.collected) EXECUTE FUNCTION return_loans();
