-- ../README.md describes these tables. BYTES and ROWKEY stand for each database's own types.

CREATE TABLE progress (
    chain_id      BYTES,
    scope         TEXT   NOT NULL DEFAULT '',
    version       BIGINT NOT NULL DEFAULT 0,
    node_cursor   TEXT   NOT NULL DEFAULT '',
    seq           BIGINT NOT NULL DEFAULT 0,
    block         BIGINT NOT NULL DEFAULT 0,
    part          BIGINT NOT NULL DEFAULT 0,
    hash          BYTES,
    time_ms       BIGINT NOT NULL DEFAULT 0,
    locked_seq    BIGINT NOT NULL DEFAULT 0,
    final_seq     BIGINT NOT NULL DEFAULT 0,
    final_time_ms BIGINT NOT NULL DEFAULT 0,
    since_ms      BIGINT NOT NULL DEFAULT 0,
    payments      BIGINT NOT NULL DEFAULT 0,
    revocations   BIGINT NOT NULL DEFAULT 0
);
INSERT INTO progress (version) VALUES (0);

CREATE TABLE partials (
    seq      ROWKEY,
    block    BIGINT   NOT NULL,
    time_ms  BIGINT   NOT NULL,
    payments INTEGER  NOT NULL,
    part     SMALLINT NOT NULL,
    proposer SMALLINT NOT NULL,
    hash     BYTES    NOT NULL
);
CREATE INDEX partials_by_block ON partials (block, seq);
CREATE INDEX partials_by_time ON partials (time_ms, seq);

CREATE TABLE segments (
    number          ROWKEY,
    first_seq       BIGINT   NOT NULL,
    payments_before BIGINT   NOT NULL,
    totalled        SMALLINT NOT NULL DEFAULT 0
);
INSERT INTO segments (number, first_seq, payments_before) VALUES (0, 0, 0);

CREATE TABLE payments (
    position      ROWKEY,
    time_ms       BIGINT   NOT NULL,
    amount        BIGINT   NOT NULL,
    payer_key     BIGINT   NOT NULL,
    payee_key     BIGINT   NOT NULL,
    reference_key BIGINT   NOT NULL,
    lane          SMALLINT NOT NULL,
    is_refund     SMALLINT NOT NULL,
    outcome       TEXT     NOT NULL,
    reason        TEXT,
    id            BYTES    NOT NULL,
    payer         BYTES    NOT NULL,
    payee         BYTES    NOT NULL,
    salt          BYTES    NOT NULL,
    reference     TEXT     NOT NULL,
    refunds       BYTES,
    act           BYTES,
    transfer      BYTES,
    request_key   BYTES
);
CREATE INDEX payments_by_payer ON payments (payer_key, position);
CREATE INDEX payments_by_payee ON payments (payee_key, position);
CREATE INDEX payments_by_reference ON payments (reference_key, position);
CREATE INDEX payments_by_id ON payments (substr(id, 1, 12));
CREATE INDEX payments_by_refunds ON payments (refunds, position) WHERE is_refund = 1;
CREATE INDEX payments_by_request ON payments (request_key, position) WHERE request_key IS NOT NULL;

CREATE TABLE totals (
    account_key BIGINT NOT NULL,
    side        TEXT   NOT NULL,
    account     BYTES  NOT NULL,
    quarter     BIGINT NOT NULL,
    refund      BIGINT NOT NULL,
    payments    BIGINT NOT NULL,
    amount_high BIGINT NOT NULL,
    amount_low  BIGINT NOT NULL,
    PRIMARY KEY (account_key, side, account, quarter, refund)
);
