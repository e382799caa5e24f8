# `eth_sendRawTransactionSync` said "try again" of a transfer that had executed

> Area: answers.

**Found by** a test of the fixes to the API: `ledger/executed-transfer-answered-as-busy`.

**How it showed.** While a stranger asked for old receipts, the call failed with -32005, which is a refusal. A wallet might have paid again.

**Cause.** The [turns for large blocks](eth-block-calls-exhaust-memory.md) made reading a receipt fail, and the call passed any error on.

**Fix.** Once the transfer is accepted, every failure is the timeout's error, which carries the hash. A receipt in the latest blocks, which are in memory, needs no turn.

**Cost.** None.

**Test.** `TestLargeBlocksAreReadInTurn` in `internal/node/eth`.
