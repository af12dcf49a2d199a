-- When the operator went on with a store that may lack tiles. No table from before is reused for a new job.
CREATE TABLE accepted_losses (at timestamptz PRIMARY KEY);
