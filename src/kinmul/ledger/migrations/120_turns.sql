-- The latest turn that has changed anything in each slot. Slot -1 has the latest that was handed out.
CREATE TABLE turns (slot integer PRIMARY KEY, turn bigint NOT NULL);
