# A node returned the hash of a transfer, and then forgot the transfer

> Area: answers.

**Found by** an independent test that followed up leads in the core: `leads-core/eth-hash-for-forgotten-transfer`.

**How it showed.** On the losing side of a split, `eth_sendRawTransaction` succeeded, and the transfer never executed.

**Cause.** Only a lane's acceptance put a transfer in the outbox, which resends. When that answer was lost, the call took a provisional receipt for success, and the receipt was then revoked. `already known` had the same hole.

**Fix.** Both ways to success now put the transfer in the outbox, where it stays until its nonce is locked.

**Cost.** None.

**Test.** `TestATransferThatWasSeenOnlyProvisionallyIsSentAgainIfRevoked` in `internal/node/eth`.
