-- Each of several coordinators counts its beats here. A beat is neither synced nor replicated.
CREATE UNLOGGED TABLE pulses (name text PRIMARY KEY, beats bigint NOT NULL);
