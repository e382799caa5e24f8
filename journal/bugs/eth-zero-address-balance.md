# The zero address had a balance at old blocks

> Area: answers.

**Found by** an independent test of the ledger: `ledger/eth-zero-address-balance`.

**How it showed.** `eth_getBalance` gave it up to 2⁶⁴ millionths at blocks before an issue or a redemption.

**Cause.** An old balance is worked out by undoing receipts, which took an act's zero payer or payee for an account.

**Fix.** It asks `Receipt.Debits` and `Receipt.Credits`.

**Cost.** None.

**Test.** `TestTheZeroAddressNeverHadMoney` in `internal/node/eth`.
