-- Restoring an older dump leaves a later table in place, with rows from another state.
DROP TABLE IF EXISTS holds;
-- A row for each paid hold, which has a deadline, and for each paid capture or release, which names its hold.
CREATE TABLE holds (
    position ROWKEY,
    deadline BIGINT,
    hold     BYTES,
    payer    BYTES,
    payee    BYTES
);
CREATE INDEX holds_by_deadline ON holds (deadline, position) WHERE deadline IS NOT NULL;
CREATE INDEX holds_by_hold ON holds (hold) WHERE hold IS NOT NULL;

-- The last hold, in the order of holds_by_deadline, whose expiry the webhooks have dealt with.
ALTER TABLE progress ADD COLUMN expired_deadline BIGINT NOT NULL DEFAULT 0;
ALTER TABLE progress ADD COLUMN expired_position BIGINT NOT NULL DEFAULT 0;

ALTER TABLE progress ADD COLUMN sealed_seq BIGINT NOT NULL DEFAULT 0;
ALTER TABLE progress ADD COLUMN sealed_time_ms BIGINT NOT NULL DEFAULT 0;

DROP TABLE IF EXISTS requests;
-- The open requests whose end a shop wants a webhook for. Each is looked at again once a block of the time due_ms is final.
CREATE TABLE requests (
    uri         TEXT   PRIMARY KEY,
    payee       BYTES  NOT NULL,
    request_key BYTES  NOT NULL,
    due_ms      BIGINT NOT NULL
);
CREATE INDEX requests_by_payee ON requests (payee);
CREATE INDEX requests_by_key ON requests (request_key);
CREATE INDEX requests_due ON requests (due_ms);
-- The address of the key that signed, unless that was the payer's first.
ALTER TABLE payments ADD COLUMN signer BYTES;
-- What the payer paid with the parts, unless that is the amount.
ALTER TABLE payments ADD COLUMN spent BIGINT;

-- It has no key, and without this could not be updated once it is published for logical replication.
-- PostgreSQL only: ALTER TABLE progress REPLICA IDENTITY FULL;

DROP TABLE IF EXISTS books;
-- One row, which says how far the payments have been added up in flows, and for which groups.
CREATE TABLE books (
    version       BIGINT PRIMARY KEY,
    counted_to    BIGINT NOT NULL DEFAULT 0,
    recount_from  BIGINT NOT NULL DEFAULT 0,
    recount_to    BIGINT NOT NULL DEFAULT 0,
    roster        TEXT   NOT NULL DEFAULT '',
    former_roster TEXT   NOT NULL DEFAULT ''
);
INSERT INTO books (version) VALUES (0);

DROP TABLE IF EXISTS members;
CREATE TABLE members (
    account BYTES PRIMARY KEY,
    label   TEXT  NOT NULL,
    former  TEXT
);

DROP TABLE IF EXISTS flows;
CREATE TABLE flows (
    quarter     BIGINT NOT NULL,
    source      TEXT   NOT NULL,
    target      TEXT   NOT NULL,
    kind        TEXT   NOT NULL,
    postings    BIGINT NOT NULL,
    amount_high BIGINT NOT NULL,
    amount_low  BIGINT NOT NULL,
    PRIMARY KEY (quarter, source, target, kind)
);
CREATE INDEX flows_of_issuers ON flows (kind, source, target) WHERE kind IN ('issue', 'redemption');

-- The account that a message to a group's endpoint is about.
ALTER TABLE messages ADD COLUMN member BYTES;

-- The payments before dropped_ms, and so before kept_seq, are dropped. Their rows have been deleted up to the position swept.
ALTER TABLE progress ADD COLUMN dropped_ms BIGINT NOT NULL DEFAULT 0;
ALTER TABLE progress ADD COLUMN kept_seq BIGINT NOT NULL DEFAULT 0;
ALTER TABLE progress ADD COLUMN swept BIGINT NOT NULL DEFAULT 0;
ALTER TABLE progress ADD COLUMN swept_payments BIGINT NOT NULL DEFAULT 0;

DROP TABLE IF EXISTS missed;
-- What ended while the index lacked an endpoint's group: a hold, by its position, or else a watched request.
CREATE TABLE missed (
    endpoint TEXT   NOT NULL,
    hold     BIGINT NOT NULL,
    uri      TEXT   NOT NULL,
    PRIMARY KEY (endpoint, hold, uri)
);
