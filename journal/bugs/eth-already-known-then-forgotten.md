# A transfer was called "already known", and forgotten seconds later

> Area: answers.

**Found by** an independent test of the ledger: `ledger/eth-already-known-then-forgotten`.

**How it showed.** The chain halted for a minute, just after a read node had accepted a transfer. The wallet sent it again at 57 s, and was told `already known`, which stock clients take for success. The transfer never executed.

**Cause.** The node sends a transfer again for a minute, and counted that from the first call.

**Fix.** Each such answer begins the minute again.

**Cost.** A client that keeps asking can keep its transfer in the node's outbox, as it could by sending it anew each minute.

**Test.** `TestATransferThatIsCalledKnownIsKeptForAnotherMinute` in internal/node/eth.
