-- Earlier releases kept no act that names no account.
ALTER TABLE progress ADD COLUMN acts_after_ms BIGINT NOT NULL DEFAULT 0;
UPDATE progress SET acts_after_ms = time_ms;

-- Restoring an older dump leaves a later table in place, with rows from another state.
DROP TABLE IF EXISTS pauses;
-- What holds back an endpoint's messages, or may.
CREATE TABLE pauses (
    endpoint TEXT    PRIMARY KEY,
    gone     BOOLEAN NOT NULL,
    until_ms BIGINT  NOT NULL,
    claimant TEXT    NOT NULL
);
