-- Restoring an older dump leaves a later table in place, with rows from another state.
DROP TABLE IF EXISTS backlogs;
CREATE TABLE backlogs (
    endpoint  TEXT PRIMARY KEY,
    after_ms  BIGINT,
    owed_from BIGINT,
    owed_to   BIGINT
);
INSERT INTO backlogs (endpoint, owed_from, owed_to) SELECT id, 0, 0 FROM endpoints;

CREATE INDEX messages_by_endpoint ON messages (endpoint, time_ms, sequence);
