-- How far the ledger and the store have got together. A mark is numbered by the microsecond of its making.
CREATE TABLE marks (
    only_row boolean PRIMARY KEY DEFAULT true CHECK (only_row),
    issued   bigint NOT NULL DEFAULT 0,  -- the store holds no later mark
    stored   bigint NOT NULL DEFAULT 0,  -- the store holds this one, unless it is 0
    recalled bigint NOT NULL DEFAULT 0,  -- a coordinator saw this one issued, before the ledger went back
    unverified_from bigint,  -- what was issued when the ledger came into use without the store's answer
    compared text,  -- the run of the server in which the ledger was last found to agree with the store
    lacking  text   -- what the only store node found missing, when it refused to start
) WITH (fillfactor = 10);
INSERT INTO marks DEFAULT VALUES;
