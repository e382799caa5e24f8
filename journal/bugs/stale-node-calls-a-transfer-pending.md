# A stale node called a final transfer pending

> Area: answers.

**Found by** the test that asks every method at a node in trouble, once it also sent the transfer there.

**How it showed.** `eth_getTransactionByHash` gave no block for a transfer that had long been final, and had no way to say `stale`.

**Cause.** Only the answer `null` needed a current node. A transfer in the outbox, or on a revoked branch, counted as found.

**Fix.** "Pending" needs a current node too.

**Cost.** At a stale node the call waits 1.5 s, and then fails.

**Test.** `TestNoAnswerOrEventPassesAnOldChainOffAsCurrent` in `internal/node/rpc`. It now takes its list of methods from the server, and allows no exception.
