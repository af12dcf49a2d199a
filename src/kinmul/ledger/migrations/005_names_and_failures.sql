-- A user's name belongs to one cohort at most, and never passes to another user's cohort.

-- Every name that a user has ever given. To that user it means their own cohort, or nothing.
CREATE TABLE used_names (
    user_name text NOT NULL REFERENCES users,
    name      text NOT NULL,
    PRIMARY KEY (user_name, name)
);
-- Who first shared a cohort under each name. To everybody else it means that user's cohort, or nothing.
CREATE TABLE shared_names (
    name      text PRIMARY KEY,
    user_name text NOT NULL REFERENCES users
);

UPDATE cohorts SET name = NULL, revision = revision + 1 WHERE name ~ '^c-[0-9a-f]{20}$';
INSERT INTO used_names SELECT DISTINCT user_name, name FROM cohorts WHERE name IS NOT NULL;
INSERT INTO shared_names SELECT DISTINCT ON (name) name, user_name FROM cohorts
WHERE name IS NOT NULL AND shared ORDER BY name, shared_at, id;

-- Of a user's cohorts with one name, the newest keeps it. If that one was deleted, none does.
UPDATE cohorts SET name = NULL, revision = revision + 1 WHERE id IN (
    SELECT id FROM (
        SELECT id, row_number() OVER (PARTITION BY user_name, name ORDER BY touched_at DESC, id) AS nth
        FROM cohorts WHERE name IS NOT NULL) AS named
    WHERE nth > 1);
CREATE UNIQUE INDEX ON cohorts (user_name, name) WHERE state = 'ready';
ALTER TABLE cohorts DROP COLUMN shared_at;

-- The epochs whose owners failed on this job since it last committed a chunk.
ALTER TABLE jobs ADD COLUMN failed_epochs integer[] NOT NULL DEFAULT '{}';

-- A chunk now gets its row when it is committed, so that accepting a job costs the same whatever its size.
-- These say which chunks a whole table has: those of the grid, or of its upper triangle.
ALTER TABLE jobs ADD COLUMN grid_rows integer, ADD COLUMN grid_columns integer, ADD COLUMN triangle boolean;
UPDATE jobs SET triangle = (plan ->> 'symmetric')::boolean,
    grid_rows = ceil((plan #>> '{a,samples}')::numeric / ((plan ->> 'p')::int * (plan #>> '{grain,0}')::int)),
    grid_columns = ceil((plan #>> '{b,samples}')::numeric / ((plan ->> 'q')::int * (plan #>> '{grain,1}')::int));
ALTER TABLE jobs ALTER grid_rows SET NOT NULL, ALTER grid_columns SET NOT NULL, ALTER triangle SET NOT NULL;
DELETE FROM chunks WHERE digest IS NULL;
