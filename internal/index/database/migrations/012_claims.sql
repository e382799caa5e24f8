-- The payments that name one which they were not found to refund.
CREATE INDEX IF NOT EXISTS payments_with_claims ON payments (time_ms) WHERE refunds IS NOT NULL AND is_refund = 0 AND outcome = 'paid';
