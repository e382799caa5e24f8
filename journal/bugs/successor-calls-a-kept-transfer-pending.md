# A successor called its parent's final transfer pending

> Area: answers.

**Found by** an independent test of recovery.

**How it showed.** `kestrel_payment` said `pending` for ever, and `eth_getTransactionReceipt` gave null.

**Cause.** A node thought of its parent only once an id had expired, which a transfer never does.

**Fix.** A successor answers about an unknown transfer as a node without its whole history does, with `pruned`. It still knows of those that it is sending, and heeds `last_slot` and `ignore_parents`.

**Cost.** A caller must ask the parent's nodes, or pass `ignore_parents`.

**Test.** `TestASuccessorDoesNotCallItsParentsTransferPending`.
