-- Commit fe26d86 rounded a kinship twice, and could leave out a pair at exactly the minimum. Its lists are
-- repaired and finished in the same way, and never reused. Only its jobs have no `bearable_losses`.
ALTER TABLE jobs ADD COLUMN rounded_twice boolean NOT NULL DEFAULT false;
UPDATE jobs SET rounded_twice = true
WHERE bearable_losses IS NULL AND id = table_id AND (tiles_committed > 0 OR state = 'done')
    AND plan -> 'reducer' ->> 'kind' = 'kinship' AND plan -> 'reducer' ->> 'minimum' IS NOT NULL;
