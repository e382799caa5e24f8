-- It is 1 while the account is missing from its group's file, so that a start does not take that for a new edit.
ALTER TABLE joined ADD COLUMN missing SMALLINT NOT NULL DEFAULT 0;

-- A share that spreads accounts leaves out the keys of those that it does not hold. It begins empty, so no index is rebuilt.
-- PostgreSQL only: ALTER TABLE payments ALTER payer_key DROP NOT NULL, ALTER payee_key DROP NOT NULL, ALTER reference_key DROP NOT NULL;
-- PostgreSQL only: DO $$ BEGIN IF NOT EXISTS (SELECT FROM payments) THEN
-- PostgreSQL only:     DROP INDEX payments_by_payer, payments_by_payee, payments_by_reference;
-- PostgreSQL only:     CREATE INDEX payments_by_payer ON payments (payer_key, position) WHERE payer_key IS NOT NULL;
-- PostgreSQL only:     CREATE INDEX payments_by_payee ON payments (payee_key, position) WHERE payee_key IS NOT NULL;
-- PostgreSQL only:     CREATE INDEX payments_by_reference ON payments (reference_key, position) WHERE reference_key IS NOT NULL;
-- PostgreSQL only: END IF; END $$;
