-- A derived cohort that has ever had a name outlasts its parent, also when a newer cohort has taken the name.
ALTER TABLE cohorts ADD lost_name boolean NOT NULL DEFAULT false;

-- Losing a name has always raised the revision. So has a change of sharing, but in doubt a cohort is kept.
UPDATE cohorts SET lost_name = true WHERE parent IS NOT NULL AND state = 'ready' AND name IS NULL AND revision > 0;
-- A filter without a name finds its earlier copy by the key, and must not find one that was named since.
UPDATE cohorts SET key = NULL WHERE parent IS NOT NULL AND state = 'ready' AND revision > 0;
