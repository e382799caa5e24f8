# A receipt from before a snapshot was never sealed

> Area: answers.

**Found by** an independent test of seals.

**How it showed.** A read node that had been down for 75 s proved an earlier payment final, and had later seals, but never proved it sealed.

**Cause.** The path from a receipt to a seal needs hashes that the snapshot skipped, and only validators and archives get those back.

**Fix.** The node asks its upstream for the path and checks it, as it does for the path to a restart. The same limits on such questions apply.

**Cost.** One question to the upstream for such a receipt.

**Test.** `TestAReceiptFromBeforeANodesSnapshotIsSealedThere`.
