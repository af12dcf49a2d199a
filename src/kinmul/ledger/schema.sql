-- The ledger's schema after all of migrations/, whose comments explain the columns.
-- Do not edit it. After adding a migration, run `.venv/bin/python -m tests.ledger.schema_file`.

CREATE FUNCTION abridge_facts() RETURNS trigger
    LANGUAGE plpgsql
    AS $$
DECLARE
    whole jsonb := NEW.facts;
BEGIN
    NEW.earlier_count = jsonb_array_length(whole -> 'earlier');
    NEW.abridged_facts = CASE WHEN NEW.earlier_count > 16
        THEN jsonb_set(whole, '{earlier}', jsonb_build_array(whole -> 'earlier' -> 0, whole -> 'earlier' -> -1)) END;
    RETURN NEW;
END $$;

CREATE FUNCTION advance_clock() RETURNS trigger
    LANGUAGE plpgsql
    AS $$
BEGIN
    INSERT INTO totals VALUES (NEW.user_name, NULL, 0, 0, NEW.work);
    RETURN NULL;
END $$;

CREATE FUNCTION announce_archived() RETURNS trigger
    LANGUAGE plpgsql
    AS $$
BEGIN
    PERFORM pg_notify('ended', NEW.id || ' archived');
    RETURN NULL;
END $$;

CREATE FUNCTION announce_end() RETURNS trigger
    LANGUAGE plpgsql
    AS $$
BEGIN
    PERFORM pg_notify('ended', NEW.id || ' ' || NEW.state);
    RETURN NULL;
END $$;

CREATE FUNCTION audit_position() RETURNS bigint
    LANGUAGE sql STABLE
    AS $$
    SELECT coalesce(max(id), 0) FROM audit
$$;

CREATE TABLE jobs (
    id text NOT NULL,
    user_name text NOT NULL,
    key text,
    request_hash text NOT NULL,
    resolved_hash text NOT NULL,
    content text NOT NULL,
    a text NOT NULL,
    b text NOT NULL,
    table_id text NOT NULL,
    transposed boolean NOT NULL,
    plan json NOT NULL,
    stripes integer NOT NULL,
    needs integer NOT NULL,
    work double precision NOT NULL,
    size_class integer NOT NULL,
    rank double precision NOT NULL,
    table_bytes bigint NOT NULL,
    keep_s double precision,
    version text NOT NULL,
    state text NOT NULL,
    repairing boolean DEFAULT false NOT NULL,
    active boolean GENERATED ALWAYS AS (((state = ANY (ARRAY['queued'::text, 'running'::text])) OR repairing)) STORED,
    deleted_at timestamp with time zone,
    deleted boolean GENERATED ALWAYS AS ((deleted_at IS NOT NULL)) STORED,
    collected boolean DEFAULT false NOT NULL,
    error text,
    owner text,
    epoch integer DEFAULT 0 NOT NULL,
    lease_until timestamp with time zone,
    progress json,
    accepted_at timestamp with time zone DEFAULT clock_timestamp() NOT NULL,
    started_at timestamp with time zone,
    ended_at timestamp with time zone,
    expires_at timestamp with time zone,
    failed_epochs integer[] DEFAULT '{}'::integer[] NOT NULL,
    grid_rows integer NOT NULL,
    grid_columns integer NOT NULL,
    triangle boolean NOT NULL,
    repair_a text,
    repair_b text,
    released boolean DEFAULT false NOT NULL,
    tiles_committed integer DEFAULT 0 NOT NULL,
    tiles_decoded integer DEFAULT 0 NOT NULL,
    tiles_repeated integer DEFAULT 0 NOT NULL,
    tiles_unarchived integer DEFAULT 0 NOT NULL,
    unarchived_bytes bigint DEFAULT 0 NOT NULL,
    computed boolean DEFAULT false NOT NULL,
    no_room text,
    forecast_s double precision,
    a_name text,
    b_name text,
    bearable_losses integer,
    rounded_twice boolean DEFAULT false NOT NULL,
    repair_waits_for text,
    waits_for_bytes bigint,
    committed_bytes bigint DEFAULT 0 NOT NULL,
    granted_at timestamp with time zone,
    restarted_at timestamp with time zone,
    attempt text DEFAULT ''::text NOT NULL,
    workers json,
    protocol integer DEFAULT 0 NOT NULL,
    tiles_adopted integer DEFAULT 0 NOT NULL,
    users_clock double precision,
    marker_lists bytea,
    CONSTRAINT jobs_state_check CHECK ((state = ANY (ARRAY['queued'::text, 'running'::text, 'done'::text, 'failed'::text, 'cancelled'::text])))
)
WITH (autovacuum_vacuum_scale_factor='0', autovacuum_vacuum_threshold='10000');

CREATE FUNCTION bytes_held(job jobs) RETURNS bigint
    LANGUAGE sql IMMUTABLE
    AS $$
    SELECT CASE WHEN NOT job.collected AND job.state IN ('queued', 'running', 'done') THEN job.table_bytes ELSE 0 END
$$;

CREATE FUNCTION drop_labels() RETURNS trigger
    LANGUAGE plpgsql
    AS $$
BEGIN
    NEW.marker_labels = NULL;
    IF NOT labels_are_needed(NEW.id) THEN
        NEW.sample_labels = NULL;
    END IF;
    RETURN NEW;
END $$;

CREATE FUNCTION drop_labels_in_blocks() RETURNS trigger
    LANGUAGE plpgsql
    AS $$
BEGIN
    DELETE FROM id_blocks WHERE cohort = NEW.id;
    NEW.id_bytes = 0;
    RETURN NEW;
END $$;

CREATE FUNCTION earlier_versions(cohort text) RETURNS SETOF text
    LANGUAGE plpgsql STABLE STRICT ROWS 10
    SET enable_seqscan TO 'off'
    AS $$
BEGIN
    RETURN QUERY SELECT json_array_elements(facts -> 'earlier') ->> 0 FROM cohorts WHERE id = cohort;
END $$;

CREATE FUNCTION end_shares() RETURNS trigger
    LANGUAGE plpgsql
    AS $$
BEGIN
    DELETE FROM shares WHERE subject = NEW.id;
    RETURN NULL;
END $$;

CREATE FUNCTION forget_cohort_text() RETURNS trigger
    LANGUAGE plpgsql
    AS $$
BEGIN
    IF NEW.sample_labels IS NULL THEN
        NEW.source = NULL;
    END IF;
    IF NEW.state = 'collected' THEN
        NEW.key = NULL;
    END IF;
    RETURN NEW;
END $$;

CREATE FUNCTION forget_job_text() RETURNS trigger
    LANGUAGE plpgsql
    AS $$
BEGIN
    IF NEW.deleted_at IS NOT NULL AND OLD.deleted_at IS NULL THEN
        NEW.key = spent_key(NEW.user_name, NEW.key);
        NEW.a_name = NULL;
        NEW.b_name = NULL;
    END IF;
    IF NEW.collected THEN
        NEW.marker_lists = NULL;
    END IF;
    IF NEW.collected AND NEW.deleted_at IS NOT NULL AND strpos(NEW.plan::text, '"lists"') > 0 THEN
        NEW.plan = NEW.plan::jsonb #- '{reducer,lists}';
    END IF;
    RETURN NEW;
END $$;

CREATE FUNCTION has_a_job(cohort text) RETURNS boolean
    LANGUAGE plpgsql
    SET enable_seqscan TO 'off'
    AS $$
BEGIN
    RETURN EXISTS (SELECT FROM (SELECT deleted FROM jobs WHERE a = cohort OFFSET 0) AS j WHERE NOT deleted)
        OR EXISTS (SELECT FROM (SELECT deleted FROM jobs WHERE b = cohort OFFSET 0) AS j WHERE NOT deleted);
END $$;

CREATE FUNCTION has_a_view(cohort text) RETURNS boolean
    LANGUAGE plpgsql STABLE
    SET enable_seqscan TO 'off'
    AS $$
BEGIN
    RETURN EXISTS (
        SELECT FROM (
            SELECT facts FROM cohorts WHERE parent = cohort AND state IN ('staging', 'ready')
            UNION ALL SELECT facts FROM cohorts WHERE view_of = cohort AND state = 'ready' OFFSET 0) AS child
        WHERE facts -> 'view' IS NOT NULL);
END $$;

CREATE FUNCTION has_heir(cohort text, first_version text) RETURNS boolean
    LANGUAGE plpgsql STABLE STRICT
    AS $$
BEGIN
    RETURN cohort IN (SELECT versions_with_heirs(first_version));
END $$;

CREATE FUNCTION labels_are_needed(cohort text) RETURNS boolean
    LANGUAGE plpgsql
    SET enable_seqscan TO 'off'
    AS $$
BEGIN
    RETURN EXISTS (
        SELECT FROM (
            SELECT deleted, state FROM jobs WHERE a = cohort
            UNION ALL SELECT deleted, state FROM jobs WHERE b = cohort OFFSET 0) AS j
        WHERE NOT deleted AND state NOT IN ('failed', 'cancelled'));
END $$;

CREATE FUNCTION may_read_heir(cohort text, who text) RETURNS boolean
    LANGUAGE plpgsql STABLE
    SET enable_seqscan TO 'off'
    AS $$
DECLARE
    gone record;
BEGIN
    SELECT state, lineage, samples INTO gone FROM cohorts WHERE id = cohort;
    IF (gone.state = 'inherited' OR gone.state = 'deleted' AND has_heir(cohort, gone.lineage)) IS NOT true THEN
        RETURN false;
    END IF;
    RETURN EXISTS (
        SELECT FROM cohorts heir WHERE lineage = gone.lineage AND state = 'ready' AND samples > gone.samples
            AND (shared OR EXISTS (
                SELECT FROM shares WHERE subject = heir.id
                    AND recipient = ANY (ARRAY(SELECT group_name FROM group_members m WHERE m.user_name = who) || who)
                OFFSET 0)));
END $$;

CREATE FUNCTION note_ended_share() RETURNS trigger
    LANGUAGE plpgsql
    AS $$
DECLARE
    share ended_shares;
BEGIN
    IF TG_TABLE_NAME = 'shares' THEN
        share := (OLD.subject, OLD.recipient, audit_position());
    ELSE
        share := (OLD.id, '*'::text, audit_position());
    END IF;
    INSERT INTO ended_shares SELECT share.*
    ON CONFLICT (cohort, recipient) DO UPDATE SET ended = excluded.ended;
    RETURN NULL;
END $$;

CREATE FUNCTION note_forgotten_version() RETURNS trigger
    LANGUAGE plpgsql
    AS $$
BEGIN
    INSERT INTO forgotten_versions VALUES (OLD.id, OLD.lineage) ON CONFLICT DO NOTHING;
    RETURN NULL;
END $$;

CREATE FUNCTION note_spent_key() RETURNS trigger
    LANGUAGE plpgsql
    AS $$
BEGIN
    INSERT INTO idempotency_keys VALUES (spent_key(OLD.user_name, OLD.key)) ON CONFLICT DO NOTHING;
    RETURN NULL;
END $$;

CREATE FUNCTION recently_ended() RETURNS SETOF text
    LANGUAGE sql STABLE
    AS $$
    SELECT id || ' ' || state FROM jobs WHERE ended_at > now() - interval '2 s' AND NOT active
$$;

CREATE FUNCTION recently_witnessed() RETURNS SETOF text
    LANGUAGE sql STABLE
    AS $$
    SELECT to_json(witnesses)::text FROM witnesses
    UNION ALL SELECT json_build_object('name', '', 'number', issued)::text FROM marks
$$;

CREATE FUNCTION release_bases() RETURNS trigger
    LANGUAGE plpgsql
    SET enable_seqscan TO 'off'
    AS $$
DECLARE
    first_version text;
BEGIN
    FOR first_version IN
        SELECT DISTINCT lineage FROM former WHERE lineage IS NOT NULL AND state IN ('ready', 'deleted')
    LOOP
        UPDATE cohorts SET state = 'deleted' WHERE lineage = first_version AND state = 'inherited'
            AND id NOT IN (SELECT versions_with_heirs(first_version));
    END LOOP;
    RETURN NULL;
END $$;

CREATE FUNCTION return_loans() RETURNS trigger
    LANGUAGE plpgsql
    SET enable_seqscan TO 'off'
    AS $$
DECLARE
    sources text[] := ARRAY(SELECT source FROM loans WHERE job_id = NEW.id);
BEGIN
    DELETE FROM loans WHERE job_id = NEW.id;
    INSERT INTO tombstones SELECT 'tables/' || source FROM unnest(sources) AS source
    WHERE (SELECT collected FROM jobs WHERE id = split_part(source, '_', 1)) IS NOT false
    ON CONFLICT DO NOTHING;
    RETURN NULL;
END $$;

CREATE FUNCTION spare_loaned() RETURNS trigger
    LANGUAGE plpgsql
    SET enable_seqscan TO 'off'
    AS $$
BEGIN
    RETURN CASE WHEN NOT EXISTS (SELECT FROM loans WHERE source = split_part(NEW.prefix, '/', 2)) THEN NEW END;
END $$;

CREATE FUNCTION spent_key(who text, key text) RETURNS text
    LANGUAGE sql STABLE
    AS $$
    SELECT 'upload ' || encode(sha256(convert_to(who || ' ' || key, 'UTF8')), 'hex')
$$;

CREATE FUNCTION stored_bytes(who text) RETURNS bigint
    LANGUAGE sql STABLE
    AS $$
    SELECT (SELECT coalesce(sum(bytes), 0) FROM totals WHERE user_name = who)
         + (SELECT coalesce(sum(bytes), 0) FROM pinned_bytes WHERE user_name = who)
         - (SELECT coalesce(sum(bytes_held(t) + coalesce(octet_length(t.marker_lists), 0)), 0) FROM jobs t
            WHERE id = ANY (ARRAY(
                    SELECT table_id FROM jobs
                    WHERE user_name = who AND NOT released AND (deleted OR state IN ('failed', 'cancelled'))))
                AND NOT EXISTS (SELECT FROM jobs WHERE table_id = t.id AND NOT deleted OFFSET 0))
$$;

CREATE FUNCTION total_cohorts() RETURNS trigger
    LANGUAGE plpgsql
    AS $$
BEGIN
    IF OLD.state IN ('staging', 'ready') THEN
        INSERT INTO totals VALUES (OLD.user_name, NULL, 0, -OLD.size_bytes);
    ELSIF octet_length(OLD.sample_labels) > 0 THEN
        INSERT INTO totals VALUES (OLD.user_name, NULL, 0, -octet_length(OLD.sample_labels));
    END IF;
    IF NEW.state IN ('staging', 'ready') THEN
        INSERT INTO totals VALUES (NEW.user_name, NULL, 0, NEW.size_bytes);
    ELSIF octet_length(NEW.sample_labels) > 0 THEN
        INSERT INTO totals VALUES (NEW.user_name, NULL, 0, octet_length(NEW.sample_labels));
    END IF;
    RETURN NULL;
END $$;

CREATE FUNCTION total_inherited() RETURNS trigger
    LANGUAGE plpgsql
    AS $$
BEGIN
    IF OLD.state = 'inherited' THEN
        INSERT INTO totals VALUES (OLD.user_name, NULL, 0, -coalesce(OLD.chunk_bytes, OLD.size_bytes));
    END IF;
    IF NEW.state = 'inherited' THEN
        INSERT INTO totals VALUES (NEW.user_name, NULL, 0, coalesce(NEW.chunk_bytes, NEW.size_bytes));
    END IF;
    RETURN NULL;
END $$;

CREATE FUNCTION total_jobs() RETURNS trigger
    LANGUAGE plpgsql
    AS $$
BEGIN
    IF TG_OP <> 'INSERT' THEN
        INSERT INTO totals VALUES (OLD.user_name, OLD.state, -(NOT OLD.deleted)::int, -bytes_held(OLD));
    END IF;
    IF TG_OP <> 'DELETE' THEN
        INSERT INTO totals VALUES (NEW.user_name, NEW.state, (NOT NEW.deleted)::int, bytes_held(NEW));
    END IF;
    RETURN NULL;
END $$;

CREATE FUNCTION total_kept_blocks() RETURNS trigger
    LANGUAGE plpgsql
    AS $$
BEGIN
    IF OLD.id_bytes > 0 AND OLD.state NOT IN ('staging', 'ready') THEN
        INSERT INTO totals VALUES (OLD.user_name, NULL, 0, -OLD.id_bytes);
    END IF;
    IF NEW.id_bytes > 0 AND NEW.state NOT IN ('staging', 'ready') THEN
        INSERT INTO totals VALUES (NEW.user_name, NULL, 0, NEW.id_bytes);
    END IF;
    RETURN NULL;
END $$;

CREATE FUNCTION total_lists() RETURNS trigger
    LANGUAGE plpgsql
    AS $$
BEGIN
    INSERT INTO totals VALUES (coalesce(NEW.user_name, OLD.user_name), 'queued', 0,
        coalesce(octet_length(NEW.marker_lists), 0) - coalesce(octet_length(OLD.marker_lists), 0));
    RETURN NULL;
END $$;

CREATE FUNCTION versions_with_heirs(first_version text) RETURNS SETOF text
    LANGUAGE plpgsql STABLE STRICT ROWS 10
    SET enable_seqscan TO 'off'
    AS $$
BEGIN
    RETURN QUERY SELECT earlier_versions((
        SELECT id FROM cohorts WHERE lineage = first_version AND state = 'ready' ORDER BY samples DESC LIMIT 1));
END $$;

CREATE TABLE accepted_losses (
    at timestamp with time zone NOT NULL
);

CREATE UNLOGGED TABLE archive_leases (
    job_id text NOT NULL,
    archiver text NOT NULL,
    lease_until timestamp with time zone NOT NULL,
    hurried_until timestamp with time zone DEFAULT '-infinity'::timestamp with time zone NOT NULL,
    read_until timestamp with time zone DEFAULT '-infinity'::timestamp with time zone NOT NULL
);

CREATE TABLE audit (
    id bigint NOT NULL,
    at timestamp with time zone DEFAULT clock_timestamp() NOT NULL,
    actor text,
    action text NOT NULL,
    subject text NOT NULL,
    owner text NOT NULL,
    detail text
);

ALTER TABLE audit ALTER COLUMN id ADD GENERATED BY DEFAULT AS IDENTITY (
    SEQUENCE NAME audit_id_seq
    START WITH 1
    INCREMENT BY 1
    NO MINVALUE
    NO MAXVALUE
    CACHE 1
);

CREATE TABLE cohorts (
    id text NOT NULL,
    user_name text NOT NULL,
    key text,
    state text DEFAULT 'staging'::text NOT NULL,
    name text,
    shared boolean DEFAULT false NOT NULL,
    samples integer NOT NULL,
    markers integer NOT NULL,
    size_bytes bigint NOT NULL,
    revision integer DEFAULT 0 NOT NULL,
    facts json,
    label_digests json,
    sample_labels bytea,
    marker_labels bytea,
    touched_at timestamp with time zone DEFAULT now() NOT NULL,
    first_chunk text,
    parent text,
    borrowed_from text,
    source text,
    lost_name boolean DEFAULT false NOT NULL,
    namings_seen bigint DEFAULT 0 NOT NULL,
    checked_at timestamp with time zone DEFAULT now() NOT NULL,
    damage text,
    begun_at timestamp with time zone DEFAULT now(),
    base text,
    lineage text,
    shared_samples integer DEFAULT 0 NOT NULL,
    chunk_bytes bigint,
    batch_digest text,
    id_bytes bigint DEFAULT 0 NOT NULL,
    choice text,
    copied boolean DEFAULT false NOT NULL,
    is_temporary boolean DEFAULT false NOT NULL,
    view_of text,
    earlier_count integer,
    abridged_facts json,
    unreserved_bytes bigint DEFAULT 0 NOT NULL,
    awaits_share_until timestamp with time zone,
    names_alleles boolean DEFAULT false NOT NULL,
    has_counts boolean DEFAULT false NOT NULL,
    CONSTRAINT cohorts_check CHECK (((borrowed_from IS NULL) OR (NOT shared))),
    CONSTRAINT cohorts_state_check CHECK ((state = ANY (ARRAY['staging'::text, 'ready'::text, 'deleted'::text, 'inherited'::text, 'collected'::text])))
)
WITH (autovacuum_vacuum_scale_factor='0', autovacuum_vacuum_threshold='10000');

CREATE TABLE users (
    name text NOT NULL,
    admin boolean NOT NULL,
    token_hash text,
    token_lifetime_s double precision,
    token_expires_at timestamp with time zone,
    renewable boolean DEFAULT true NOT NULL,
    erased boolean DEFAULT false NOT NULL,
    namings bigint DEFAULT 0 NOT NULL,
    repairs_until timestamp with time zone
);

CREATE VIEW erasures AS
 SELECT c.id,
    COALESCE((erased_user.repairs_until <= now()), true) AS is_due
   FROM ( SELECT cohorts.id,
            cohorts.user_name,
            cohorts.borrowed_from
           FROM cohorts
          WHERE (cohorts.state = 'deleted'::text)
         OFFSET 0) c,
    LATERAL ( SELECT users.repairs_until
           FROM users
          WHERE (users.erased AND (users.name = ANY (ARRAY[c.user_name, ( SELECT audit.owner
                   FROM audit
                  WHERE (audit.subject = c.borrowed_from)
                 LIMIT 1)])))
         OFFSET 0) erased_user;

CREATE VIEW job_inputs AS
 SELECT unnest(array_remove(ARRAY[id, ( SELECT COALESCE(cohorts.view_of, cohorts.parent) AS "coalesce"
           FROM cohorts
          WHERE ((cohorts.id = named.id) AND (cohorts.choice IS NOT NULL)))], NULL::text)) AS id
   FROM ( SELECT unnest(ARRAY[COALESCE(jobs.repair_a, jobs.a), COALESCE(jobs.repair_b, jobs.b)]) AS id
           FROM jobs
          WHERE jobs.active
        UNION ALL (
                 SELECT unnest(ARRAY[COALESCE(jobs.repair_a, jobs.a), COALESCE(jobs.repair_b, jobs.b)]) AS unnest
                   FROM jobs
                  WHERE (jobs.tiles_unarchived > 0)
                EXCEPT
                 SELECT erasures.id
                   FROM erasures
                  WHERE erasures.is_due
        )) named;

CREATE VIEW cohorts_in_use AS
 SELECT versions_with_heirs(lineages.lineage) AS id
   FROM ( SELECT DISTINCT cohorts.lineage
           FROM cohorts
          WHERE ((cohorts.state = 'deleted'::text) AND (cohorts.lineage IS NOT NULL))) lineages
UNION ALL
 SELECT unnest((ARRAY( SELECT earlier_versions(read.id) AS earlier_versions) || read.id)) AS id
   FROM ( SELECT DISTINCT job_inputs.id
           FROM job_inputs) read;

CREATE TABLE ended_shares (
    cohort text NOT NULL,
    recipient text NOT NULL,
    ended bigint NOT NULL
);

CREATE VIEW erased_cohorts AS
 SELECT id
   FROM erasures;

CREATE TABLE forgotten_versions (
    id text NOT NULL,
    lineage text NOT NULL
);

CREATE UNLOGGED TABLE gateways (
    name text NOT NULL,
    node_start text NOT NULL
);

CREATE TABLE group_members (
    group_name text NOT NULL,
    user_name text NOT NULL,
    joined bigint DEFAULT audit_position() NOT NULL
);

CREATE TABLE id_blocks (
    cohort text NOT NULL,
    digest text NOT NULL COLLATE pg_catalog."C",
    block integer NOT NULL,
    sealed bytea NOT NULL
)
WITH (toast_tuple_target='8160');
ALTER TABLE ONLY id_blocks ALTER COLUMN sealed SET STORAGE EXTERNAL;

CREATE TABLE idempotency_keys (
    key text NOT NULL
);

CREATE TABLE loans (
    job_id text NOT NULL,
    source text NOT NULL
);

CREATE TABLE machines (
    worker text NOT NULL,
    machine text NOT NULL
);

CREATE TABLE mark_gaps (
    run text NOT NULL,
    low bigint NOT NULL,
    high bigint NOT NULL
);

CREATE TABLE marks (
    only_row boolean DEFAULT true NOT NULL,
    issued bigint DEFAULT 0 NOT NULL,
    stored bigint DEFAULT 0 NOT NULL,
    recalled bigint DEFAULT 0 NOT NULL,
    unverified_from bigint,
    compared text,
    lacking text,
    confirmed bigint DEFAULT 0 NOT NULL,
    unmarked_from bigint,
    home text[],
    new_home text[],
    bystanders text[] DEFAULT '{}'::text[] NOT NULL,
    appointed bigint DEFAULT '-1'::integer NOT NULL,
    former_bystanders text[] DEFAULT '{}'::text[] NOT NULL,
    consulted text,
    places text[] DEFAULT '{}'::text[] NOT NULL,
    buckets text[] DEFAULT '{}'::text[] NOT NULL,
    store_refusal text,
    stamped bigint DEFAULT 0 NOT NULL,
    CONSTRAINT marks_only_row_check CHECK (only_row)
)
WITH (fillfactor='10');

CREATE TABLE members (
    name text NOT NULL,
    machine text NOT NULL,
    host text NOT NULL,
    port integer NOT NULL,
    actor text NOT NULL,
    version text NOT NULL,
    protocol integer NOT NULL,
    cores double precision NOT NULL,
    rate double precision NOT NULL,
    memory_bytes bigint NOT NULL,
    kernel text NOT NULL,
    quarantined text,
    draining boolean DEFAULT false NOT NULL,
    registered_at timestamp with time zone DEFAULT now() NOT NULL,
    pid integer DEFAULT 0 NOT NULL,
    node_start text DEFAULT ''::text NOT NULL,
    rack text DEFAULT ''::text NOT NULL,
    silent_since timestamp with time zone
);

CREATE TABLE migrations (
    name text NOT NULL,
    applied_at timestamp with time zone DEFAULT now()
);

CREATE TABLE past_usage (
    user_name text NOT NULL,
    day date NOT NULL,
    jobs bigint NOT NULL,
    cpu_s double precision NOT NULL
);

CREATE VIEW pinned_bytes AS
 SELECT deleted.user_name,
    deleted.bytes
   FROM ( SELECT cohorts.id,
            cohorts.user_name,
            ((cohorts.size_bytes - COALESCE(octet_length(cohorts.sample_labels), 0)) - cohorts.id_bytes) AS bytes
           FROM cohorts
          WHERE (cohorts.state = 'deleted'::text)
         OFFSET 0) deleted,
    LATERAL ( SELECT
          WHERE ((deleted.id IN ( SELECT cohorts_in_use.id
                   FROM cohorts_in_use)) IS TRUE)
         OFFSET 0) used;

CREATE VIEW pinned_cohorts AS
 SELECT id
   FROM cohorts
  WHERE
        CASE
            WHEN (state = 'deleted'::text) THEN ((id IN ( SELECT cohorts_in_use.id
               FROM cohorts_in_use)) OR has_a_view(id) OR (id IN ( SELECT earlier_versions(cohorts_1.id) AS earlier_versions
               FROM cohorts cohorts_1
              WHERE ((cohorts_1.state = 'deleted'::text) AND (cohorts_1.lineage IS NOT NULL) AND has_a_view(cohorts_1.id)))))
            ELSE NULL::boolean
        END;

CREATE UNLOGGED TABLE pulses (
    name text NOT NULL,
    beats bigint NOT NULL
);

CREATE TABLE received_names (
    user_name text NOT NULL,
    name text NOT NULL,
    owner text NOT NULL
);

CREATE TABLE renewals (
    token_hash text NOT NULL,
    user_name text NOT NULL,
    replaces text NOT NULL,
    issued_at timestamp with time zone DEFAULT clock_timestamp() NOT NULL
);

CREATE TABLE room_turn (
    only_row boolean DEFAULT true NOT NULL,
    job_id text NOT NULL,
    since timestamp with time zone NOT NULL,
    until timestamp with time zone NOT NULL,
    largest_passing bigint NOT NULL,
    CONSTRAINT room_turn_only_row_check CHECK (only_row)
);

CREATE TABLE segments (
    job_id text CONSTRAINT tiles_job_id_not_null NOT NULL,
    tile integer CONSTRAINT tiles_tile_not_null NOT NULL,
    good boolean DEFAULT false CONSTRAINT tiles_good_not_null NOT NULL,
    digest text,
    size_bytes bigint,
    checked_at timestamp with time zone,
    entries_hash text,
    following integer[] DEFAULT '{}'::integer[] NOT NULL,
    index bytea DEFAULT '\x'::bytea NOT NULL,
    pack text,
    start bigint DEFAULT 0 NOT NULL,
    attempt text DEFAULT ''::text NOT NULL,
    source text
);

CREATE TABLE shared_names (
    name text NOT NULL,
    user_name text NOT NULL
);

CREATE TABLE shares (
    subject text NOT NULL,
    recipient text NOT NULL,
    owner text NOT NULL,
    kind text NOT NULL,
    created_at timestamp with time zone NOT NULL,
    CONSTRAINT shares_kind_check CHECK ((kind = ANY (ARRAY['cohort'::text, 'job'::text])))
);

CREATE TABLE snapshots (
    "position" bigint NOT NULL,
    name text NOT NULL,
    own boolean NOT NULL,
    whole_at timestamp with time zone
);

ALTER TABLE snapshots ALTER COLUMN "position" ADD GENERATED ALWAYS AS IDENTITY (
    SEQUENCE NAME snapshots_position_seq
    START WITH 1
    INCREMENT BY 1
    NO MINVALUE
    NO MAXVALUE
    CACHE 1
);

CREATE TABLE store_room (
    only_row boolean DEFAULT true NOT NULL,
    disk_bytes bigint NOT NULL,
    capacity_bytes bigint NOT NULL,
    free_bytes bigint NOT NULL,
    measured_at timestamp with time zone NOT NULL,
    CONSTRAINT store_room_only_row_check CHECK (only_row)
)
WITH (fillfactor='10');

CREATE TABLE timeline_parts (
    job_id text NOT NULL,
    epoch integer NOT NULL,
    first_row integer NOT NULL,
    row_count integer NOT NULL,
    spans json NOT NULL
);

CREATE TABLE tombstones (
    prefix text NOT NULL,
    scans integer DEFAULT 0 NOT NULL,
    due_at timestamp with time zone DEFAULT now() NOT NULL
)
WITH (autovacuum_vacuum_scale_factor='0', autovacuum_vacuum_threshold='10000');

CREATE TABLE totals (
    user_name text NOT NULL,
    state text,
    jobs bigint NOT NULL,
    bytes bigint NOT NULL,
    work double precision DEFAULT 0 NOT NULL
);

CREATE TABLE turns (
    slot integer NOT NULL,
    turn bigint NOT NULL
);

CREATE TABLE unarchived_segments (
    job_id text CONSTRAINT unarchived_tiles_job_id_not_null NOT NULL,
    tile integer CONSTRAINT unarchived_tiles_tile_not_null NOT NULL,
    epoch integer CONSTRAINT unarchived_tiles_epoch_not_null NOT NULL,
    digest text CONSTRAINT unarchived_tiles_digest_not_null NOT NULL,
    size_bytes bigint CONSTRAINT unarchived_tiles_size_bytes_not_null NOT NULL,
    holders text[] CONSTRAINT unarchived_tiles_holders_not_null NOT NULL,
    awaited boolean CONSTRAINT unarchived_tiles_awaited_not_null NOT NULL,
    again boolean DEFAULT false CONSTRAINT unarchived_tiles_again_not_null NOT NULL,
    tiles integer DEFAULT 1 NOT NULL
)
WITH (autovacuum_vacuum_scale_factor='0', autovacuum_vacuum_threshold='10000');

CREATE UNLOGGED TABLE uncrashed (
    database text NOT NULL
);

CREATE TABLE upload_chunks (
    upload_id text NOT NULL,
    chunk integer NOT NULL,
    digest text NOT NULL,
    max_square_norm bigint,
    missing bigint,
    resumptions integer DEFAULT 0 NOT NULL
);

CREATE TABLE used_names (
    user_name text NOT NULL,
    name text NOT NULL,
    naming bigint DEFAULT 0 NOT NULL
);

CREATE UNLOGGED TABLE wanted_segments (
    job_id text NOT NULL,
    tile integer NOT NULL,
    until timestamp with time zone NOT NULL
);

CREATE TABLE witnesses (
    name text NOT NULL,
    run text NOT NULL,
    number bigint NOT NULL
)
WITH (fillfactor='10');

ALTER TABLE ONLY accepted_losses
    ADD CONSTRAINT accepted_losses_pkey PRIMARY KEY (at);

ALTER TABLE ONLY archive_leases
    ADD CONSTRAINT archive_leases_pkey PRIMARY KEY (job_id);

ALTER TABLE ONLY audit
    ADD CONSTRAINT audit_pkey PRIMARY KEY (id);

ALTER TABLE ONLY cohorts
    ADD CONSTRAINT cohorts_pkey PRIMARY KEY (id);

ALTER TABLE ONLY cohorts
    ADD CONSTRAINT cohorts_user_name_key_key UNIQUE (user_name, key);

ALTER TABLE ONLY ended_shares
    ADD CONSTRAINT ended_shares_pkey PRIMARY KEY (cohort, recipient);

ALTER TABLE ONLY forgotten_versions
    ADD CONSTRAINT forgotten_versions_pkey PRIMARY KEY (id);

ALTER TABLE ONLY gateways
    ADD CONSTRAINT gateways_pkey PRIMARY KEY (name);

ALTER TABLE ONLY group_members
    ADD CONSTRAINT group_members_pkey PRIMARY KEY (group_name, user_name);

ALTER TABLE ONLY id_blocks
    ADD CONSTRAINT id_blocks_pkey PRIMARY KEY (cohort, block, digest);

ALTER TABLE ONLY idempotency_keys
    ADD CONSTRAINT idempotency_keys_pkey PRIMARY KEY (key);

ALTER TABLE ONLY jobs
    ADD CONSTRAINT jobs_pkey PRIMARY KEY (id);

ALTER TABLE ONLY jobs
    ADD CONSTRAINT jobs_user_name_key_key UNIQUE (user_name, key);

ALTER TABLE ONLY loans
    ADD CONSTRAINT loans_pkey PRIMARY KEY (job_id, source);

ALTER TABLE ONLY machines
    ADD CONSTRAINT machines_pkey PRIMARY KEY (worker);

ALTER TABLE ONLY mark_gaps
    ADD CONSTRAINT mark_gaps_high_key UNIQUE (high);

ALTER TABLE ONLY mark_gaps
    ADD CONSTRAINT mark_gaps_pkey PRIMARY KEY (run);

ALTER TABLE ONLY marks
    ADD CONSTRAINT marks_pkey PRIMARY KEY (only_row);

ALTER TABLE ONLY members
    ADD CONSTRAINT members_pkey PRIMARY KEY (name);

ALTER TABLE ONLY migrations
    ADD CONSTRAINT migrations_pkey PRIMARY KEY (name);

ALTER TABLE ONLY past_usage
    ADD CONSTRAINT past_usage_pkey PRIMARY KEY (user_name, day);

ALTER TABLE ONLY pulses
    ADD CONSTRAINT pulses_pkey PRIMARY KEY (name);

ALTER TABLE ONLY received_names
    ADD CONSTRAINT received_names_pkey PRIMARY KEY (user_name, name);

ALTER TABLE ONLY renewals
    ADD CONSTRAINT renewals_pkey PRIMARY KEY (token_hash);

ALTER TABLE ONLY room_turn
    ADD CONSTRAINT room_turn_pkey PRIMARY KEY (only_row);

ALTER TABLE ONLY shared_names
    ADD CONSTRAINT shared_names_pkey PRIMARY KEY (name);

ALTER TABLE ONLY shares
    ADD CONSTRAINT shares_pkey PRIMARY KEY (subject, recipient);

ALTER TABLE ONLY snapshots
    ADD CONSTRAINT snapshots_name_key UNIQUE (name);

ALTER TABLE ONLY snapshots
    ADD CONSTRAINT snapshots_pkey PRIMARY KEY ("position");

ALTER TABLE ONLY store_room
    ADD CONSTRAINT store_room_pkey PRIMARY KEY (only_row);

ALTER TABLE ONLY segments
    ADD CONSTRAINT tiles_pkey PRIMARY KEY (job_id, tile);

ALTER TABLE ONLY timeline_parts
    ADD CONSTRAINT timeline_parts_pkey PRIMARY KEY (job_id, epoch, first_row);

ALTER TABLE ONLY tombstones
    ADD CONSTRAINT tombstones_pkey PRIMARY KEY (prefix);

ALTER TABLE ONLY turns
    ADD CONSTRAINT turns_pkey PRIMARY KEY (slot);

ALTER TABLE ONLY unarchived_segments
    ADD CONSTRAINT unarchived_tiles_pkey PRIMARY KEY (job_id, tile);

ALTER TABLE ONLY uncrashed
    ADD CONSTRAINT uncrashed_pkey PRIMARY KEY (database);

ALTER TABLE ONLY upload_chunks
    ADD CONSTRAINT upload_chunks_pkey PRIMARY KEY (upload_id, chunk);

ALTER TABLE ONLY used_names
    ADD CONSTRAINT used_names_pkey PRIMARY KEY (user_name, name);

ALTER TABLE ONLY users
    ADD CONSTRAINT users_pkey PRIMARY KEY (name);

ALTER TABLE ONLY users
    ADD CONSTRAINT users_token_hash_key UNIQUE (token_hash);

ALTER TABLE ONLY wanted_segments
    ADD CONSTRAINT wanted_segments_pkey PRIMARY KEY (job_id, tile);

ALTER TABLE ONLY witnesses
    ADD CONSTRAINT witnesses_pkey PRIMARY KEY (name);

CREATE INDEX audit_by_actor ON audit USING btree (actor, id);

CREATE INDEX audit_by_owner ON audit USING btree (owner, id);

CREATE INDEX audit_by_owner_and_actor ON audit USING btree ((((owner || ' '::text) || actor)), id);

CREATE INDEX audit_by_subject ON audit USING btree (subject, id);

CREATE INDEX audit_by_subject_and_actor ON audit USING btree ((((subject || ' '::text) || actor)), id);

CREATE INDEX audit_recent_reads ON audit USING btree (subject, actor, at) WHERE (action = 'read'::text);

CREATE INDEX cohorts_borrowed_from_idx ON cohorts USING btree (borrowed_from) WHERE ((borrowed_from IS NOT NULL) AND (state = ANY (ARRAY['staging'::text, 'ready'::text])));

CREATE INDEX cohorts_by_digest ON cohorts USING btree (((facts ->> 'digest'::text))) WHERE (state = 'ready'::text);

CREATE INDEX cohorts_by_first_chunk ON cohorts USING btree (user_name, first_chunk, touched_at) WHERE (state = 'ready'::text);

CREATE INDEX cohorts_by_lineage ON cohorts USING btree (lineage, state, samples) WHERE (lineage IS NOT NULL);

CREATE INDEX cohorts_by_upload_end ON cohorts USING btree (touched_at) WHERE ((state = 'ready'::text) AND (begun_at <= touched_at));

CREATE INDEX cohorts_damaged ON cohorts USING btree (id) WHERE (damage IS NOT NULL);

CREATE INDEX cohorts_deleted_versions ON cohorts USING btree (lineage) WHERE ((state = 'deleted'::text) AND (lineage IS NOT NULL));

CREATE INDEX cohorts_name_idx ON cohorts USING btree (name) WHERE (state = 'ready'::text);

CREATE INDEX cohorts_newest_by_user ON cohorts USING btree (user_name, touched_at) WHERE (state = 'ready'::text);

CREATE INDEX cohorts_newest_shared ON cohorts USING btree (touched_at) WHERE ((state = 'ready'::text) AND shared);

CREATE INDEX cohorts_open_batches ON cohorts USING btree (base) WHERE ((state = 'staging'::text) AND (base IS NOT NULL));

CREATE INDEX cohorts_parent_idx ON cohorts USING btree (parent) WHERE ((parent IS NOT NULL) AND (state = ANY (ARRAY['staging'::text, 'ready'::text])));

CREATE INDEX cohorts_state_touched_at_idx ON cohorts USING btree (state, touched_at) WHERE (state = ANY (ARRAY['staging'::text, 'deleted'::text]));

CREATE INDEX cohorts_to_scrub ON cohorts USING btree (checked_at) WHERE ((state = 'ready'::text) AND (facts IS NOT NULL));

CREATE UNIQUE INDEX cohorts_user_name_name_idx ON cohorts USING btree (user_name, name) WHERE (state = 'ready'::text);

CREATE INDEX cohorts_views_of_views ON cohorts USING btree (view_of) WHERE ((view_of IS NOT NULL) AND (state = 'ready'::text));

CREATE INDEX forgotten_versions_by_lineage ON forgotten_versions USING btree (lineage);

CREATE INDEX group_members_user_name_idx ON group_members USING btree (user_name);

CREATE INDEX jobs_a_idx ON jobs USING btree (a);

CREATE INDEX jobs_b_idx ON jobs USING btree (b);

CREATE INDEX jobs_begun ON jobs USING btree (user_name, size_class) WHERE ((state = 'running'::text) OR repairing);

CREATE INDEX jobs_by_end ON jobs USING btree (ended_at) WHERE (ended_at IS NOT NULL);

CREATE INDEX jobs_deleted_by_user ON jobs USING btree (user_name, accepted_at) WHERE deleted;

CREATE INDEX jobs_expires_at_idx ON jobs USING btree (expires_at) WHERE ((expires_at IS NOT NULL) AND (NOT deleted));

CREATE INDEX jobs_lost ON jobs USING btree (id) WHERE ((state = 'done'::text) AND (error IS NOT NULL));

CREATE INDEX jobs_newest ON jobs USING btree (accepted_at) WHERE (NOT deleted);

CREATE INDEX jobs_newest_by_state ON jobs USING btree (state, accepted_at) WHERE ((NOT deleted) AND (state <> 'done'::text));

CREATE INDEX jobs_newest_by_user ON jobs USING btree (user_name, accepted_at) WHERE (NOT deleted);

CREATE INDEX jobs_newest_by_user_and_state ON jobs USING btree (user_name, state, accepted_at) WHERE ((NOT deleted) AND (state <> 'done'::text));

CREATE INDEX jobs_queued ON jobs USING btree (user_name, size_class, rank) WHERE (state = 'queued'::text);

CREATE INDEX jobs_queued_by_size ON jobs USING btree (table_bytes) WHERE (state = 'queued'::text);

CREATE INDEX jobs_rank_idx ON jobs USING btree (rank) WHERE active;

CREATE INDEX jobs_refused ON jobs USING btree (id) WHERE (no_room IS NOT NULL);

CREATE INDEX jobs_reusable ON jobs USING btree (user_name, content, accepted_at) WHERE ((NOT deleted) AND (state = 'done'::text));

CREATE INDEX jobs_table_id_idx ON jobs USING btree (table_id);

CREATE INDEX jobs_to_forget ON jobs USING btree (deleted_at) WHERE (deleted AND collected);

CREATE INDEX jobs_to_release ON jobs USING btree (user_name) WHERE ((NOT released) AND (deleted OR (state = ANY (ARRAY['failed'::text, 'cancelled'::text]))));

CREATE INDEX jobs_unarchived ON jobs USING btree (accepted_at) WHERE (tiles_unarchived > 0);

CREATE INDEX loans_source_idx ON loans USING btree (source);

CREATE INDEX renewals_user_name_idx ON renewals USING btree (user_name);

CREATE INDEX segments_of_several_tiles ON segments USING btree (job_id) WHERE (following <> '{}'::integer[]);

CREATE INDEX shares_owner_idx ON shares USING btree (owner);

CREATE INDEX shares_recipient_kind_created_at_idx ON shares USING btree (recipient, kind, created_at);

CREATE INDEX temporary_cohorts ON cohorts USING btree (touched_at) WHERE (is_temporary AND (state = 'ready'::text) AND (name IS NULL) AND (NOT lost_name));

CREATE INDEX tiles_checked_at_idx ON segments USING btree (checked_at) WHERE good;

CREATE INDEX tombstones_new ON tombstones USING btree (due_at) WHERE (scans = 0);

CREATE INDEX tombstones_old ON tombstones USING btree (due_at) WHERE (scans > 0);

CREATE INDEX totals_user_name_idx ON totals USING btree (user_name);

CREATE TRIGGER abridge_facts BEFORE UPDATE OF facts ON cohorts FOR EACH ROW WHEN ((new.base IS NOT NULL)) EXECUTE FUNCTION abridge_facts();

CREATE TRIGGER advance_clock AFTER UPDATE OF state ON jobs FOR EACH ROW WHEN (((old.state <> 'done'::text) AND (new.state = 'done'::text))) EXECUTE FUNCTION advance_clock();

CREATE TRIGGER announce_archived AFTER UPDATE ON jobs FOR EACH ROW WHEN (((old.tiles_unarchived > 0) AND (new.tiles_unarchived = 0) AND (new.state = 'done'::text))) EXECUTE FUNCTION announce_archived();

CREATE TRIGGER announce_end AFTER UPDATE ON jobs FOR EACH ROW WHEN ((old.active AND (NOT new.active))) EXECUTE FUNCTION announce_end();

CREATE TRIGGER drop_labels BEFORE UPDATE OF state ON cohorts FOR EACH ROW WHEN (((old.state = 'ready'::text) AND (new.state = 'deleted'::text))) EXECUTE FUNCTION drop_labels();

CREATE TRIGGER drop_labels_in_blocks BEFORE UPDATE OF state, sample_labels ON cohorts FOR EACH ROW WHEN (((new.id_bytes > 0) AND (new.state <> 'staging'::text) AND (new.sample_labels IS NULL))) EXECUTE FUNCTION drop_labels_in_blocks();

CREATE TRIGGER end_shares AFTER UPDATE OF state ON cohorts FOR EACH ROW WHEN ((new.state = 'deleted'::text)) EXECUTE FUNCTION end_shares();

CREATE TRIGGER end_shares AFTER UPDATE OF deleted_at ON jobs FOR EACH ROW WHEN ((new.deleted_at IS NOT NULL)) EXECUTE FUNCTION end_shares();

CREATE TRIGGER forget_cohort_text BEFORE UPDATE OF state, sample_labels ON cohorts FOR EACH ROW WHEN ((new.state <> ALL (ARRAY['staging'::text, 'ready'::text]))) EXECUTE FUNCTION forget_cohort_text();

CREATE TRIGGER forget_job_text BEFORE UPDATE OF deleted_at, collected ON jobs FOR EACH ROW WHEN (((new.deleted_at IS NOT NULL) OR new.collected)) EXECUTE FUNCTION forget_job_text();

CREATE TRIGGER note_ended_share AFTER UPDATE OF state, shared ON cohorts FOR EACH ROW WHEN (((old.state = 'ready'::text) AND old.shared AND (NOT ((new.state = 'ready'::text) AND new.shared)))) EXECUTE FUNCTION note_ended_share();

CREATE TRIGGER note_ended_share AFTER DELETE ON shares FOR EACH ROW WHEN ((old.kind = 'cohort'::text)) EXECUTE FUNCTION note_ended_share();

CREATE TRIGGER note_forgotten_version AFTER DELETE ON cohorts FOR EACH ROW WHEN ((old.lineage IS NOT NULL)) EXECUTE FUNCTION note_forgotten_version();

CREATE TRIGGER note_spent_key AFTER UPDATE OF state, key ON cohorts FOR EACH ROW WHEN (((old.key IS NOT NULL) AND ((new.key IS NULL) OR (new.state = 'deleted'::text)))) EXECUTE FUNCTION note_spent_key();

CREATE TRIGGER release_bases AFTER UPDATE ON cohorts REFERENCING OLD TABLE AS former FOR EACH STATEMENT EXECUTE FUNCTION release_bases();

CREATE TRIGGER release_bases_of_forgotten AFTER DELETE ON cohorts REFERENCING OLD TABLE AS former FOR EACH STATEMENT EXECUTE FUNCTION release_bases();

CREATE TRIGGER return_loans AFTER UPDATE OF collected ON jobs FOR EACH ROW WHEN ((new.collected AND (NOT old.collected))) EXECUTE FUNCTION return_loans();

CREATE TRIGGER spare_loaned BEFORE INSERT ON tombstones FOR EACH ROW WHEN (starts_with(new.prefix, 'tables/'::text)) EXECUTE FUNCTION spare_loaned();

CREATE TRIGGER total_added_lists AFTER INSERT ON jobs FOR EACH ROW WHEN ((new.marker_lists IS NOT NULL)) EXECUTE FUNCTION total_lists();

CREATE TRIGGER total_added_or_removed AFTER INSERT OR DELETE ON jobs FOR EACH ROW EXECUTE FUNCTION total_jobs();

CREATE TRIGGER total_changed AFTER INSERT OR DELETE OR UPDATE OF user_name, state, size_bytes, sample_labels ON cohorts FOR EACH ROW EXECUTE FUNCTION total_cohorts();

CREATE TRIGGER total_changed AFTER UPDATE ON jobs FOR EACH ROW WHEN (((old.user_name <> new.user_name) OR (old.state <> new.state) OR (old.deleted <> new.deleted) OR (old.collected <> new.collected) OR (old.table_bytes <> new.table_bytes))) EXECUTE FUNCTION total_jobs();

CREATE TRIGGER total_dropped_lists AFTER UPDATE ON jobs FOR EACH ROW WHEN (((old.marker_lists IS NOT NULL) AND (new.marker_lists IS NULL))) EXECUTE FUNCTION total_lists();

CREATE TRIGGER total_inherited AFTER INSERT OR DELETE OR UPDATE OF state ON cohorts FOR EACH ROW EXECUTE FUNCTION total_inherited();

CREATE TRIGGER total_kept_blocks AFTER INSERT OR DELETE OR UPDATE OF user_name, state, sample_labels ON cohorts FOR EACH ROW EXECUTE FUNCTION total_kept_blocks();

CREATE TRIGGER total_removed_lists AFTER DELETE ON jobs FOR EACH ROW WHEN ((old.marker_lists IS NOT NULL)) EXECUTE FUNCTION total_lists();

ALTER TABLE ONLY cohorts
    ADD CONSTRAINT cohorts_user_name_fkey FOREIGN KEY (user_name) REFERENCES users(name);

ALTER TABLE ONLY group_members
    ADD CONSTRAINT group_members_user_name_fkey FOREIGN KEY (user_name) REFERENCES users(name);

ALTER TABLE ONLY id_blocks
    ADD CONSTRAINT id_blocks_cohort_fkey FOREIGN KEY (cohort) REFERENCES cohorts(id) ON DELETE CASCADE;

ALTER TABLE ONLY jobs
    ADD CONSTRAINT jobs_a_fkey FOREIGN KEY (a) REFERENCES cohorts(id);

ALTER TABLE ONLY jobs
    ADD CONSTRAINT jobs_b_fkey FOREIGN KEY (b) REFERENCES cohorts(id);

ALTER TABLE ONLY jobs
    ADD CONSTRAINT jobs_table_id_fkey FOREIGN KEY (table_id) REFERENCES jobs(id);

ALTER TABLE ONLY jobs
    ADD CONSTRAINT jobs_user_name_fkey FOREIGN KEY (user_name) REFERENCES users(name);

ALTER TABLE ONLY loans
    ADD CONSTRAINT loans_job_id_fkey FOREIGN KEY (job_id) REFERENCES jobs(id);

ALTER TABLE ONLY received_names
    ADD CONSTRAINT received_names_owner_fkey FOREIGN KEY (owner) REFERENCES users(name);

ALTER TABLE ONLY received_names
    ADD CONSTRAINT received_names_user_name_fkey FOREIGN KEY (user_name) REFERENCES users(name);

ALTER TABLE ONLY renewals
    ADD CONSTRAINT renewals_user_name_fkey FOREIGN KEY (user_name) REFERENCES users(name);

ALTER TABLE ONLY shared_names
    ADD CONSTRAINT shared_names_user_name_fkey FOREIGN KEY (user_name) REFERENCES users(name);

ALTER TABLE ONLY shares
    ADD CONSTRAINT shares_owner_fkey FOREIGN KEY (owner) REFERENCES users(name);

ALTER TABLE ONLY segments
    ADD CONSTRAINT tiles_job_id_fkey FOREIGN KEY (job_id) REFERENCES jobs(id) ON DELETE CASCADE;

ALTER TABLE ONLY timeline_parts
    ADD CONSTRAINT timeline_parts_job_id_fkey FOREIGN KEY (job_id) REFERENCES jobs(id) ON DELETE CASCADE;

ALTER TABLE ONLY unarchived_segments
    ADD CONSTRAINT unarchived_tiles_job_id_fkey FOREIGN KEY (job_id) REFERENCES jobs(id) ON DELETE CASCADE;

ALTER TABLE ONLY upload_chunks
    ADD CONSTRAINT upload_chunks_upload_id_fkey FOREIGN KEY (upload_id) REFERENCES cohorts(id) ON DELETE CASCADE;

ALTER TABLE ONLY used_names
    ADD CONSTRAINT used_names_user_name_fkey FOREIGN KEY (user_name) REFERENCES users(name);
