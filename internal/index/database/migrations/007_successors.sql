ALTER TABLE progress ADD COLUMN lineage TEXT NOT NULL DEFAULT '[]';
ALTER TABLE progress ADD COLUMN end_proof TEXT NOT NULL DEFAULT '';
ALTER TABLE progress ADD COLUMN running SMALLINT NOT NULL DEFAULT 0;

-- Restoring an older dump leaves a later table in place, with rows from another state.
DROP TABLE IF EXISTS lost;
CREATE TABLE lost (
    id        BYTES  PRIMARY KEY,
    chain_id  BYTES  NOT NULL,
    time_ms   BIGINT NOT NULL,
    amount    BIGINT NOT NULL,
    payer     BYTES  NOT NULL,
    payee     BYTES  NOT NULL,
    reference TEXT   NOT NULL
);
