-- Which of Ray's heads the nodes are to join.
CREATE TABLE head (
    one         boolean PRIMARY KEY DEFAULT true CHECK (one),
    name        text NOT NULL,
    address     text NOT NULL,
    incarnation text NOT NULL,
    beat        bigint NOT NULL DEFAULT 0  -- raised by every renewal; a standby watches it stand still
);
