-- The least protocol that can read a job's plan. A coordinator of an earlier one leaves the job to others.
ALTER TABLE jobs ADD protocol integer NOT NULL DEFAULT 0;
