-- Restoring an older dump leaves a later table in place, with rows from another state.
DROP TABLE IF EXISTS joined;
-- When each member joined a group that has an endpoint.
CREATE TABLE joined (
    name      TEXT   NOT NULL,
    account   BYTES  NOT NULL,
    after_seq BIGINT NOT NULL,
    after_ms  BIGINT NOT NULL,
    PRIMARY KEY (name, account)
);

DROP TABLE IF EXISTS departures;
-- The members that left such a group at a moment which the index has yet to reach.
CREATE TABLE departures (
    name      TEXT   NOT NULL,
    account   BYTES  NOT NULL,
    after_seq BIGINT NOT NULL,
    after_ms  BIGINT NOT NULL,
    until_seq BIGINT NOT NULL,
    until_ms  BIGINT NOT NULL,
    PRIMARY KEY (name, account, after_seq, after_ms)
);

-- The chain's time when a request's end was noted.
ALTER TABLE missed ADD COLUMN noted_ms BIGINT;
