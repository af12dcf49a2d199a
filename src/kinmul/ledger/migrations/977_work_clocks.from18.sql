-- Each user has a clock: the multiply-adds of all their done jobs, summed over their rows of `totals`.
-- A job notes that clock when it is accepted. The work that its user has had since is then one subtraction.
ALTER TABLE totals ADD work float8 NOT NULL DEFAULT 0;
ALTER TABLE jobs ADD users_clock float8;

CREATE FUNCTION advance_clock() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO totals VALUES (NEW.user_name, NULL, 0, 0, NEW.work);
    RETURN NULL;
END $$;
CREATE TRIGGER advance_clock AFTER UPDATE OF state ON jobs FOR EACH ROW
    WHEN (OLD.state <> 'done' AND NEW.state = 'done') EXECUTE FUNCTION advance_clock();
