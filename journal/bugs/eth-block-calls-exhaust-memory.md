# Calls for one Ethereum block took memory without bound

> Area: strangers.

**Found by** an independent test of the ledger: `ledger/eth-block-calls-exhaust-memory`.

**How it showed.** 900 calls a second for one block of 2,500 transfers took a read node from 52 MB to over 3,000 MB.

**Cause.** Up to 8,192 calls ran at once, each with its own copy of the block and a map for every transaction. The budget for answers was asked only afterwards.

**Fix.** A call takes a turn before it loads a block of over 16 payments, and keeps only the encoded answer beyond it. Whole blocks and single transfers have separate turns, each for a quarter of the processors.

**Cost.** A call that gets no turn in 5 s fails with -32005.

**Test.** `TestLargeBlocksAreReadInTurn` in `internal/node/eth`.
