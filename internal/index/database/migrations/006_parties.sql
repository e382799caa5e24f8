ALTER TABLE payments ADD COLUMN details BYTES;

-- Restoring an older dump leaves a later table in place, with rows from another state.
DROP TABLE IF EXISTS parties;
CREATE TABLE parties (
    position      BIGINT NOT NULL,
    time_ms       BIGINT NOT NULL,
    amount        BIGINT,
    account_key   BIGINT NOT NULL,
    reference_key BIGINT NOT NULL,
    side          TEXT   NOT NULL,
    outcome       TEXT   NOT NULL,
    account       BYTES  NOT NULL,
    reference     TEXT   NOT NULL,
    PRIMARY KEY (position, side, account)
);
CREATE INDEX parties_by_account ON parties (side, account_key, position);
CREATE INDEX parties_by_reference ON parties (side, reference_key, position);
