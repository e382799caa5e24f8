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
