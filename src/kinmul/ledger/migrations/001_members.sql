CREATE TABLE members (
    name         text PRIMARY KEY,
    machine      text NOT NULL,
    host         text NOT NULL,
    port         integer NOT NULL,
    actor        text NOT NULL,
    version      text NOT NULL,
    protocol     integer NOT NULL,
    cores        double precision NOT NULL,
    rate         double precision NOT NULL,
    memory_bytes bigint NOT NULL,
    kernel       text NOT NULL,
    quarantined  text,  -- the reason; registering again does not clear it
    draining     boolean NOT NULL DEFAULT false,
    registered_at timestamptz NOT NULL DEFAULT now()
);
