-- A job's timeline grows by parts, so that none of it has to be dropped or written twice.
CREATE TABLE timeline_parts (
    job_id    text NOT NULL REFERENCES jobs ON DELETE CASCADE,
    epoch     int  NOT NULL,
    first_row int  NOT NULL,  -- among the rows of its epoch
    row_count int  NOT NULL,
    spans     json NOT NULL,
    PRIMARY KEY (job_id, epoch, first_row)
);

INSERT INTO timeline_parts
SELECT id, epoch, 0, json_array_length(timeline), timeline FROM jobs WHERE timeline IS NOT NULL;

ALTER TABLE jobs DROP COLUMN timeline, ADD COLUMN forecast_s float8;  -- the planner's, for an idle pool
