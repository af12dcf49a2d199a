-- A deleted cohort counts as before while a job keeps its chunks. Its sample IDs are in the totals already.
-- OFFSET makes PostgreSQL look among the few deleted cohorts, and at the jobs only if there is one.
CREATE VIEW pinned_bytes AS
SELECT user_name, bytes FROM (
    SELECT id, user_name, size_bytes - coalesce(octet_length(sample_labels), 0) AS bytes
    FROM cohorts WHERE state = 'deleted' OFFSET 0) AS deleted
WHERE (id IN (SELECT id FROM pinned_cohorts)) IS TRUE;

-- A deleted table stops counting at once, although it is in the totals until the collector comes by.
CREATE OR REPLACE FUNCTION stored_bytes(who text) RETURNS bigint LANGUAGE sql STABLE AS $$
    SELECT (SELECT coalesce(sum(bytes), 0) FROM totals WHERE user_name = who)
         + (SELECT coalesce(sum(bytes), 0) FROM pinned_bytes WHERE user_name = who)
         - (SELECT coalesce(sum(bytes_held(t)), 0) FROM jobs t
            WHERE id = ANY (ARRAY(
                    SELECT table_id FROM jobs
                    WHERE user_name = who AND NOT released AND (deleted OR state IN ('failed', 'cancelled'))))
                AND NOT EXISTS (SELECT FROM jobs WHERE table_id = t.id AND NOT deleted OFFSET 0))
$$;
