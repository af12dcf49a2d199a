-- A relationship matrix's frequencies, weights and groups, as analyses/marker_lists.py packs them.
-- They are apart from the plan, which every report of the job reads.
ALTER TABLE jobs ADD marker_lists bytea;
