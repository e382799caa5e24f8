# One connection made every wait at a node hang

> Area: strangers.

**Found by** an independent test of hostile input: `input/proof-waiters-freeze-all-waits`.

**How it showed.** A client left 180,000 waits for one proof, and hung up. For minutes no other wait was answered, and the node ignored SIGTERM.

**Cause.** The waiting room served all that had woken before it looked at anything else, also for closed connections. Each proof read its whole partial block from the disk again.

**Fix.** The room serves connections in turn, in rounds of 256, and between rounds looks at arrivals, the clock and the node's end. It gives up the waits of a client that has gone. A proof reads the partial block only if its tree is not at hand.

**Cost.** None.

**Test.** `TestOneConnectionsWaitsDoNotHoldUpAnothers` and `TestTheWaitsOfAClientThatHasGoneAreGivenUp` in `internal/node/rpc`.
