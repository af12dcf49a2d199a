-- Each time that a user gives a cohort a name has a number, so that a request which arrives late can be told
-- from one that was made afterwards.
ALTER TABLE users ADD namings bigint NOT NULL DEFAULT 0;
-- The latest that gave this name.
ALTER TABLE used_names ADD naming bigint NOT NULL DEFAULT 0;
-- The user's latest when the upload began, or when the cohort got its present revision.
ALTER TABLE cohorts ADD namings_seen bigint NOT NULL DEFAULT 0;
