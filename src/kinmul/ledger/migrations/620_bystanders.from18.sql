-- The workers that remember changes while the store cannot. After a crash, most of them must be heard.
ALTER TABLE marks ADD bystanders text[] NOT NULL DEFAULT '{}';
-- The last number before they were chosen. Until a later mark is stored, the former ones count too.
ALTER TABLE marks ADD appointed bigint NOT NULL DEFAULT -1;
ALTER TABLE marks ADD former_bystanders text[] NOT NULL DEFAULT '{}';
-- The run of the server in which they were last heard.
ALTER TABLE marks ADD consulted text;
-- PostgreSQL empties an unlogged table after a crash. So a row shows that the server has stopped cleanly.
CREATE UNLOGGED TABLE uncrashed (database text PRIMARY KEY);
