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

-- The chain's time when a request's end was noted.
ALTER TABLE missed ADD COLUMN noted_ms BIGINT;
