-- A group's member reads the group's result only if its inputs have been open to them since they joined.
-- Both moments are positions in the audit log, whose order no clock can upset.
CREATE FUNCTION audit_position() RETURNS bigint LANGUAGE sql STABLE AS $$
    SELECT coalesce(max(id), 0) FROM audit
$$;

ALTER TABLE group_members ADD joined bigint NOT NULL DEFAULT audit_position();
UPDATE group_members SET joined = coalesce((
    SELECT max(id) FROM audit WHERE subject = group_name AND action = 'add-member' AND detail = user_name), 0);

-- When a cohort last ceased to be shared with a user, a group, or '*' for everyone. It outlives the cohort.
CREATE TABLE ended_shares (
    cohort    text NOT NULL,
    recipient text NOT NULL,
    ended     bigint NOT NULL,
    PRIMARY KEY (cohort, recipient)
);
INSERT INTO ended_shares
SELECT given.subject, given.detail, min(later.id)
FROM (SELECT subject, detail, max(id) AS id FROM audit WHERE action = 'share' AND starts_with(subject, 'c-')
      GROUP BY 1, 2) AS given
JOIN audit later ON later.subject = given.subject AND later.id > given.id
    AND (later.action = 'delete' OR later.action = 'unshare' AND later.detail = given.detail)
GROUP BY 1, 2;
-- Cohorts that were made public before there was a log have no entry for that.
INSERT INTO ended_shares
SELECT subject, '*', max(audit.id) FROM audit LEFT JOIN cohorts c ON c.id = subject
WHERE action = 'unshare' AND detail = '*' OR action = 'delete' AND c.shared
GROUP BY 1 ON CONFLICT DO NOTHING;

CREATE FUNCTION note_ended_share() RETURNS trigger LANGUAGE plpgsql AS $$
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
CREATE TRIGGER note_ended_share AFTER DELETE ON shares FOR EACH ROW
    WHEN (OLD.kind = 'cohort') EXECUTE FUNCTION note_ended_share();
CREATE TRIGGER note_ended_share AFTER UPDATE OF state, shared ON cohorts FOR EACH ROW
    WHEN (OLD.state = 'ready' AND OLD.shared AND NOT (NEW.state = 'ready' AND NEW.shared))
    EXECUTE FUNCTION note_ended_share();
