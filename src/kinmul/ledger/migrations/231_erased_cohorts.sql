-- Deleted cohorts that still hold an erased user's genotypes: their own, and colleagues' filtered copies.
-- The original's row may be gone, but the audit log knows whose it was.
CREATE VIEW erased_cohorts AS
SELECT id FROM (SELECT id, user_name, borrowed_from FROM cohorts WHERE state = 'deleted' OFFSET 0) AS c
WHERE EXISTS (
    SELECT FROM users
    WHERE erased AND name IN (c.user_name, (SELECT owner FROM audit WHERE subject = c.borrowed_from LIMIT 1))
    OFFSET 0);

-- A table that is not yet archived keeps its inputs, unless they are to be erased.
CREATE OR REPLACE VIEW pinned_cohorts AS
SELECT unnest(ARRAY[coalesce(repair_a, a), coalesce(repair_b, b)]) AS id FROM jobs WHERE active
UNION ALL (
    SELECT unnest(ARRAY[coalesce(repair_a, a), coalesce(repair_b, b)]) FROM jobs WHERE tiles_unarchived > 0
    EXCEPT TABLE erased_cohorts);
