-- A job's marker lists count for its user's quota. They lie in the ledger and take no room in the store, so they
-- are totalled as 'queued'.
CREATE FUNCTION total_lists() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO totals VALUES (coalesce(NEW.user_name, OLD.user_name), 'queued', 0,
        coalesce(octet_length(NEW.marker_lists), 0) - coalesce(octet_length(OLD.marker_lists), 0));
    RETURN NULL;
END $$;
CREATE TRIGGER total_added_lists AFTER INSERT ON jobs
    FOR EACH ROW WHEN (NEW.marker_lists IS NOT NULL) EXECUTE FUNCTION total_lists();
CREATE TRIGGER total_dropped_lists AFTER UPDATE ON jobs
    FOR EACH ROW WHEN (OLD.marker_lists IS NOT NULL AND NEW.marker_lists IS NULL) EXECUTE FUNCTION total_lists();
CREATE TRIGGER total_removed_lists AFTER DELETE ON jobs
    FOR EACH ROW WHEN (OLD.marker_lists IS NOT NULL) EXECUTE FUNCTION total_lists();
INSERT INTO totals SELECT user_name, 'queued', 0, sum(octet_length(marker_lists)) FROM jobs
WHERE marker_lists IS NOT NULL GROUP BY user_name;

-- As before, a table that only awaits the collector no longer counts. Nor do its lists.
CREATE OR REPLACE FUNCTION stored_bytes(who text) RETURNS bigint LANGUAGE sql STABLE AS $$
    SELECT (SELECT coalesce(sum(bytes), 0) FROM totals WHERE user_name = who)
         + (SELECT coalesce(sum(bytes), 0) FROM pinned_bytes WHERE user_name = who)
         - (SELECT coalesce(sum(bytes_held(t) + coalesce(octet_length(t.marker_lists), 0)), 0) FROM jobs t
            WHERE id = ANY (ARRAY(
                    SELECT table_id FROM jobs
                    WHERE user_name = who AND NOT released AND (deleted OR state IN ('failed', 'cancelled'))))
                AND NOT EXISTS (SELECT FROM jobs WHERE table_id = t.id AND NOT deleted OFFSET 0))
$$;

-- A deleted job's row stays for a day, or while another job reads its table. What its user wrote does not stay.
-- The key's hash still refuses a late copy of the submission. A repair needs the lists until the table is garbage.
CREATE FUNCTION forget_job_text() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF NEW.deleted_at IS NOT NULL AND OLD.deleted_at IS NULL THEN
        NEW.key = spent_key(NEW.user_name, NEW.key);
        NEW.a_name = NULL;
        NEW.b_name = NULL;
    END IF;
    IF NEW.collected THEN
        NEW.marker_lists = NULL;
    END IF;
    IF NEW.collected AND NEW.deleted_at IS NOT NULL AND strpos(NEW.plan::text, '"lists"') > 0 THEN
        NEW.plan = NEW.plan::jsonb #- '{reducer,lists}';
    END IF;
    RETURN NEW;
END $$;
UPDATE jobs SET key = spent_key(user_name, key), a_name = NULL, b_name = NULL WHERE deleted;
CREATE TRIGGER forget_job_text BEFORE UPDATE OF deleted_at, collected ON jobs
    FOR EACH ROW WHEN (NEW.deleted_at IS NOT NULL OR NEW.collected) EXECUTE FUNCTION forget_job_text();
UPDATE jobs SET collected = true WHERE collected AND strpos(plan::text, '"lists"') > 0;

-- Likewise, a deleted cohort's row loses its file's name with its sample IDs, and its key with its genotypes.
-- This runs after `drop_labels`, since triggers go by their names.
CREATE FUNCTION forget_cohort_text() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF NEW.sample_labels IS NULL THEN
        NEW.source = NULL;
    END IF;
    IF NEW.state = 'collected' THEN
        NEW.key = NULL;
    END IF;
    RETURN NEW;
END $$;
CREATE TRIGGER forget_cohort_text BEFORE UPDATE OF state, sample_labels ON cohorts
    FOR EACH ROW WHEN (NEW.state NOT IN ('staging', 'ready')) EXECUTE FUNCTION forget_cohort_text();
UPDATE cohorts SET state = state
WHERE state NOT IN ('staging', 'ready') AND (source IS NOT NULL OR key IS NOT NULL);
