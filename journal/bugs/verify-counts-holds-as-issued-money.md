# `verify` counted holds as issued money

> Area: storage.

**Found by** an independent test of the ledger.

**How it showed.** After one hold of 100.00 it reported 100.00 issued and 100.00 redeemed, on a chain without an issuer.

**Cause.** It took each posting that does not debit for an issue, and each that does not credit for a redemption. A hold does neither.

**Fix.** It goes by the posting's type.

**Cost.** None.

**Test.** `TestAHoldIsNeitherIssuedNorRedeemed` in `internal/node/verify`.
