CREATE TABLE users (
    name       text PRIMARY KEY,
    admin      boolean NOT NULL,
    token_hash text UNIQUE  -- NULL once revoked
);
INSERT INTO users VALUES ('admin', true, NULL);  -- its token is the configuration's

-- staging -> ready -> deleted -> collected. The row stays while a table needs its sample IDs.
CREATE TABLE cohorts (
    id            text PRIMARY KEY,
    user_name     text NOT NULL REFERENCES users,
    key           text,
    state         text NOT NULL DEFAULT 'staging' CHECK (state IN ('staging', 'ready', 'deleted', 'collected')),
    name          text,
    shared        boolean NOT NULL DEFAULT false,
    samples       integer NOT NULL,
    markers       integer NOT NULL,
    size_bytes    bigint NOT NULL,
    revision      integer NOT NULL DEFAULT 0,  -- counts changes of name and sharing
    facts         json,   -- what the workers found, as plans hold it
    label_digests json,
    sample_labels bytea,
    marker_labels bytea,
    shared_at     timestamptz,  -- when it was last named or made shared
    touched_at    timestamptz NOT NULL DEFAULT now(),  -- the upload's last sign of life
    UNIQUE (user_name, key)
);
CREATE INDEX ON cohorts (name) WHERE state = 'ready';
CREATE INDEX ON cohorts (state, touched_at) WHERE state IN ('staging', 'deleted');

CREATE TABLE jobs (
    id           text PRIMARY KEY,
    user_name    text NOT NULL REFERENCES users,
    key          text,
    worded       text NOT NULL,  -- digest of the request as it was written
    meant        text NOT NULL,  -- the same, with the cohorts' contents in place of their names
    content      text NOT NULL,  -- digest of all that decides the table's entries
    a            text NOT NULL REFERENCES cohorts,
    b            text NOT NULL REFERENCES cohorts,
    table_id     text NOT NULL REFERENCES jobs,  -- itself, or the job whose table it reuses
    transposed   boolean NOT NULL,
    plan         json NOT NULL,
    stripes      integer NOT NULL,
    needs        integer NOT NULL,  -- live workers, to start
    work         double precision NOT NULL,
    size_class   integer NOT NULL,
    rank         double precision NOT NULL,
    table_bytes  bigint NOT NULL,  -- forecast until it is done; 0 if it reuses a table
    keep_s       double precision,
    version      text NOT NULL,
    state        text NOT NULL CHECK (state IN ('queued', 'running', 'done', 'failed', 'cancelled')),
    repairing    boolean NOT NULL DEFAULT false,
    active       boolean GENERATED ALWAYS AS (state IN ('queued', 'running') OR repairing) STORED,
    deleted_at   timestamptz,
    deleted      boolean GENERATED ALWAYS AS (deleted_at IS NOT NULL) STORED,
    collected    boolean NOT NULL DEFAULT false,  -- nobody can read its table, and that has a grave
    error        text,
    owner        text,
    epoch        integer NOT NULL DEFAULT 0,
    lease_until  timestamptz,
    progress     json,
    timeline     json,
    accepted_at  timestamptz NOT NULL DEFAULT clock_timestamp(),
    started_at   timestamptz,
    ended_at     timestamptz,
    expires_at   timestamptz,
    UNIQUE (user_name, key)
);
CREATE INDEX ON jobs (rank) WHERE active;
CREATE INDEX ON jobs (user_name, accepted_at);
CREATE INDEX ON jobs (accepted_at);
CREATE INDEX ON jobs (content);
CREATE INDEX ON jobs (table_id);
CREATE INDEX ON jobs (a);
CREATE INDEX ON jobs (b);
CREATE INDEX ON jobs (expires_at) WHERE expires_at IS NOT NULL AND NOT deleted;
CREATE INDEX ON jobs (deleted_at) WHERE deleted;
CREATE INDEX ON jobs (id) WHERE NOT collected AND (deleted OR state IN ('failed', 'cancelled'));

-- A row for every chunk of the plan, from acceptance on. A table is whole when all of them are good.
CREATE TABLE chunks (
    job_id     text NOT NULL REFERENCES jobs ON DELETE CASCADE,
    chunk      integer NOT NULL,
    good       boolean NOT NULL DEFAULT false,
    digest     text,
    size_bytes bigint,
    checked_at timestamptz,
    PRIMARY KEY (job_id, chunk)
);
CREATE INDEX ON chunks (checked_at) WHERE good;

-- Prefixes of the store that must hold nothing. They are kept for ever, because late writes can bring one back.
CREATE TABLE graves (prefix text PRIMARY KEY);

CREATE FUNCTION stored_bytes(who text) RETURNS bigint LANGUAGE sql STABLE AS $$
    SELECT (SELECT coalesce(sum(size_bytes), 0) FROM cohorts
            WHERE user_name = who AND state IN ('staging', 'ready'))
         + (SELECT coalesce(sum(table_bytes), 0) FROM jobs j
            WHERE user_name = who AND NOT collected AND state IN ('queued', 'running', 'done')
                AND (NOT deleted OR (SELECT bool_or(NOT deleted) FROM jobs WHERE table_id = j.id)))
$$;

CREATE FUNCTION announce_end() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_notify('ended', NEW.id || ' ' || NEW.state);
    RETURN NULL;
END $$;
CREATE TRIGGER announce_end AFTER UPDATE ON jobs FOR EACH ROW
    WHEN (OLD.active AND NOT NEW.active) EXECUTE FUNCTION announce_end();
