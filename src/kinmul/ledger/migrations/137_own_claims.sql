-- A coordinator of commit fe26d86 may go on running after migration 135. It leaves `claimed_epoch` behind
-- when it claims a job, which gives its tiles away.
ALTER TABLE jobs ADD COLUMN claimed_epoch integer;
CREATE FUNCTION mark_rounded_twice() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF NEW.plan -> 'reducer' ->> 'kind' = 'kinship' AND NEW.plan -> 'reducer' ->> 'minimum' IS NOT NULL THEN
        NEW.rounded_twice := true;
    END IF;
    RETURN NEW;
END $$;
CREATE TRIGGER mark_rounded_twice BEFORE UPDATE OF tiles_committed ON jobs FOR EACH ROW
    WHEN (NEW.tiles_committed > OLD.tiles_committed AND NEW.claimed_epoch IS DISTINCT FROM NEW.epoch)
    EXECUTE FUNCTION mark_rounded_twice();
