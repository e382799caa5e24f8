ALTER TABLE progress ADD COLUMN endpoints_version BIGINT NOT NULL DEFAULT 0;
ALTER TABLE progress ADD COLUMN messages BIGINT NOT NULL DEFAULT 0;

-- A backup of this table may have been loaded already. For the same reason its columns must never change.
CREATE TABLE IF NOT EXISTS endpoints (
    id        TEXT   PRIMARY KEY,
    url       TEXT   NOT NULL,
    account   BYTES  NOT NULL,
    level     TEXT   NOT NULL,
    secret    TEXT   NOT NULL,
    after_seq BIGINT NOT NULL
);

CREATE TABLE messages (
    endpoint TEXT    NOT NULL,
    sequence BIGINT  NOT NULL,
    id       TEXT    NOT NULL,
    type     TEXT    NOT NULL,
    seq      BIGINT  NOT NULL,
    time_ms  BIGINT  NOT NULL,
    payment  BYTES   NOT NULL,
    body     TEXT    NOT NULL,
    priority INTEGER NOT NULL,
    state    TEXT    NOT NULL DEFAULT 'pending',
    attempts INTEGER NOT NULL DEFAULT 0,
    due_ms   BIGINT  NOT NULL DEFAULT 0,
    problem  TEXT    NOT NULL DEFAULT '',
    PRIMARY KEY (endpoint, sequence)
);
CREATE INDEX messages_by_id ON messages (id);
CREATE INDEX messages_by_seq ON messages (seq);
CREATE INDEX messages_by_time ON messages (time_ms);
CREATE INDEX messages_due ON messages (endpoint, priority, due_ms, sequence) WHERE state = 'pending';
CREATE INDEX messages_by_payment ON messages (payment, sequence) WHERE state = 'pending';

-- Each fetch steps over the entries that delivered messages have left in messages_due since the last vacuum.
-- By default that would wait until a fifth of the whole table had changed.
-- PostgreSQL only: ALTER TABLE messages SET (autovacuum_vacuum_scale_factor = 0.01, autovacuum_vacuum_threshold = 10000);
