-- A view is a derived cohort whose chunks workers make from its parent's. See journal/views.md.
ALTER TABLE cohorts
    ADD choice text,  -- if it began as a view: the digest and size of what it takes from its parent
    ADD copied boolean NOT NULL DEFAULT false;  -- whether a view has been charged for chunks of its own

CREATE OR REPLACE VIEW job_inputs AS
SELECT unnest(array_remove(
    ARRAY[id, (SELECT parent FROM cohorts WHERE id = named.id AND choice IS NOT NULL)], NULL)) AS id
FROM (
    SELECT unnest(ARRAY[coalesce(repair_a, a), coalesce(repair_b, b)]) AS id FROM jobs WHERE active
    UNION ALL (
        SELECT unnest(ARRAY[coalesce(repair_a, a), coalesce(repair_b, b)]) FROM jobs WHERE tiles_unarchived > 0
        EXCEPT TABLE erased_cohorts)) AS named;
