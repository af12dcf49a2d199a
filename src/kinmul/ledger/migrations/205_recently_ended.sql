-- What `announce_end` has lately sent. Coordinators poll it behind a pooler, which passes no notification on.
CREATE INDEX jobs_by_end ON jobs (ended_at) WHERE ended_at IS NOT NULL;
CREATE FUNCTION recently_ended() RETURNS SETOF text LANGUAGE sql STABLE AS $$
    SELECT id || ' ' || state FROM jobs WHERE ended_at > now() - interval '2 s' AND NOT active
$$;
