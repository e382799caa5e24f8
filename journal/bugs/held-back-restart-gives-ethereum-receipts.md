# The holder of a half-sent restart gave Ethereum receipts that the chain then replaced

> Area: answers.

**Found by** an independent test of restarts: `epochs/held-back-restart-gives-ethereum-receipts`.

**How it showed.** A wallet waited in `eth_sendRawTransactionSync` at a proposer that was cut off. A forced restart reached only that validator. The call returned status 1, and the running chain then gave the nonce to a rival. `newHeads` announced the replaced blocks.

**Cause.** [An earlier fix](held-back-restart-tells-subscribers-final.md) withheld such a lock from the feed and from Kestrel's own methods, but not from Ethereum's.

**Fix.** Every Ethereum call that reads the chain checks for such a lock as it ends, in one place, and then answers "not current". A send goes on waiting, and `newHeads` waits for the restart to begin.

**Cost.** Ethereum's clients hear of those blocks only when the restart begins.

**Test.** `TestNoWaitingCallHearsOfTheLockOfARestartThatHasNotBegun` in internal/node/eth, and `TestNewHeadsWaitsForARestartToBegin` in internal/node/rpc.
