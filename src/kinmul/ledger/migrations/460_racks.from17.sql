-- The workers of a rack may be lost together. A machine that names none is a rack of its own.
ALTER TABLE members ADD rack text NOT NULL DEFAULT '';
