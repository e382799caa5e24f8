-- The payments that name one which they were not found to refund.
CREATE INDEX IF NOT EXISTS payments_with_claims ON payments (time_ms) WHERE refunds IS NOT NULL AND is_refund = 0 AND outcome = 'paid';

-- Restoring an older dump leaves a later table in place, with rows from another state.
DROP TABLE IF EXISTS dropped_payments;
-- What a drop leaves of a payment, so that its refunds can still be told from false claims.
CREATE TABLE dropped_payments (
    id_start BYTES PRIMARY KEY,
    digests  BYTES NOT NULL
) WITHOUT ROWID;
