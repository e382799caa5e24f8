ALTER TABLE endpoints ADD COLUMN after_ms BIGINT NOT NULL DEFAULT 9000000000000000000;

CREATE TABLE backlogs (
    endpoint  TEXT   PRIMARY KEY,
    owed_from BIGINT NOT NULL,
    owed_to   BIGINT NOT NULL
);
INSERT INTO backlogs (endpoint, owed_from, owed_to) SELECT id, 0, 0 FROM endpoints;

CREATE INDEX messages_by_endpoint ON messages (endpoint, time_ms, sequence);
