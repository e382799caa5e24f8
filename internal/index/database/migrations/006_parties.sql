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
-- PostgreSQL 15 reads a list of keys in order only if the key is an index's first column. So each side has its own indexes.
CREATE INDEX payees_by_account ON parties (account_key, position) WHERE side = 'payee';
CREATE INDEX payees_by_reference ON parties (reference_key, position) WHERE side = 'payee';
CREATE INDEX payers_by_account ON parties (account_key, position) WHERE side = 'payer';
CREATE INDEX payers_by_reference ON parties (reference_key, position) WHERE side = 'payer';
