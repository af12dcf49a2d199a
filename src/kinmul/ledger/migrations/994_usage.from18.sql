-- What a user's jobs of one day have used, for those jobs that were deleted and have left the table `jobs`.
CREATE TABLE past_usage (
    user_name text NOT NULL,
    day date NOT NULL,
    jobs bigint NOT NULL,
    cpu_s float8 NOT NULL,
    PRIMARY KEY (user_name, day)
);
