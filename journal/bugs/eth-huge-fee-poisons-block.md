# One transfer with a huge fee made its block unreadable to stock clients

> Area: strangers.

**Found by** an independent test of the ledger: `ledger/eth-huge-fee-poisons-block`.

**How it showed.** After a free transfer that offered a fee of 2²⁵⁶, go-ethereum's client could never decode that block.

**Cause.** Fees are not charged, so nothing bounded them.

**Fix.** A lane refuses a fee of 2¹²⁸ or more, which is the widest that some libraries hold.

**Cost.** None. Which blocks are valid has not changed, so a chain that already holds such a transfer still verifies, and that block stays unreadable to those clients.

**Test.** `TestALaneRefusesAFeeThatClientsCannotDecode` in `internal/protocol/lane`.
