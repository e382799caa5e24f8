-- Restoring an older dump leaves a later table in place, with rows from another state.
DROP TABLE IF EXISTS refund_log;
-- A row for each paid refund that the ledger has counted. They rebuild the trees whose roots it keeps, so no drop deletes them.
CREATE TABLE refund_log (
    position  ROWKEY,
    book      BIGINT NOT NULL,
    bits      BIGINT NOT NULL,
    tree      BIGINT NOT NULL,
    amount    BIGINT NOT NULL,
    account   BYTES  NOT NULL,
    payment   BYTES  NOT NULL,
    reference TEXT   NOT NULL
);
CREATE INDEX refund_log_by_tree ON refund_log (account, book, tree, position);
CREATE INDEX refund_log_by_payment ON refund_log (account, payment);
