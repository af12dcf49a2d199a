-- The last number that each coordinator has reported as synced to its own disk. See journal/witnesses.md.
CREATE TABLE witnesses (
    name   text PRIMARY KEY,
    run    text NOT NULL,
    number bigint NOT NULL
) WITH (fillfactor = 10);

-- The last messages of the channel `witnessed`, for coordinators behind a pooler.
CREATE FUNCTION recently_witnessed() RETURNS SETOF text LANGUAGE sql STABLE AS $$
    SELECT to_json(witnesses)::text FROM witnesses
    UNION ALL SELECT json_build_object('name', '', 'number', issued)::text FROM marks
$$;
