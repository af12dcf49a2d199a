-- True if the cohort's labels are known to name the allele that each marker counts. It is set when an upload is
-- completed, and for an earlier cohort when its labels are first read.
ALTER TABLE cohorts ADD names_alleles boolean NOT NULL DEFAULT false;

-- True once `size_bytes` includes the markers' counts, which the cohort's first relationship matrix stores with it.
ALTER TABLE cohorts ADD has_counts boolean NOT NULL DEFAULT false;
