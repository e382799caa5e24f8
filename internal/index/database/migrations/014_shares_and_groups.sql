-- It is 1 once the list of the endpoint's group has begun, which may be empty.
ALTER TABLE backlogs ADD COLUMN listed SMALLINT NOT NULL DEFAULT 0;
-- The column of the group's file that must say whether the account was a member then, if any.
ALTER TABLE departures ADD COLUMN doubt TEXT NOT NULL DEFAULT '';

-- Restoring an older dump leaves a later table in place, with rows from another state.
DROP TABLE IF EXISTS withheld;
-- The messages that wait for that.
CREATE TABLE withheld (
    endpoint TEXT    NOT NULL,
    sequence BIGINT  NOT NULL,
    id       TEXT    NOT NULL,
    type     TEXT    NOT NULL,
    seq      BIGINT  NOT NULL,
    time_ms  BIGINT  NOT NULL,
    payment  BYTES   NOT NULL,
    body     TEXT    NOT NULL,
    priority INTEGER NOT NULL,
    member   BYTES   NOT NULL,
    PRIMARY KEY (endpoint, sequence)
);
CREATE INDEX withheld_by_member ON withheld (member, time_ms);

-- A share that spreads accounts leaves out the keys of those that it does not hold. It begins empty, so no index is rebuilt.
-- PostgreSQL only: ALTER TABLE payments ALTER payer_key DROP NOT NULL, ALTER payee_key DROP NOT NULL, ALTER reference_key DROP NOT NULL;
-- PostgreSQL only: DO $$ BEGIN IF NOT EXISTS (SELECT FROM payments) THEN
-- PostgreSQL only:     DROP INDEX payments_by_payer, payments_by_payee, payments_by_reference;
-- PostgreSQL only:     CREATE INDEX payments_by_payer ON payments (payer_key, position) WHERE payer_key IS NOT NULL;
-- PostgreSQL only:     CREATE INDEX payments_by_payee ON payments (payee_key, position) WHERE payee_key IS NOT NULL;
-- PostgreSQL only:     CREATE INDEX payments_by_reference ON payments (reference_key, position) WHERE reference_key IS NOT NULL;
-- PostgreSQL only: END IF; END $$;
