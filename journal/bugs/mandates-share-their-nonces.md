# One key's mandates shared their nonces

> Area: ledger.

**Found by** an independent test of the ledger.

**How it showed.** A gym used nonce 1 for each of two customers, and the second payment got `nonce_reused`.

**Cause.** A lane's table went by the signing key alone.

**Fix.** It goes by the payer and the key together.

**Cost.** One hash for each payment by an added key.

**Test.** `TestEachKeyHasItsOwnNoncesForEachPayer`.
