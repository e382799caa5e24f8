# A read node crashed during its hand-back, and backups resumed the chain without the rest

> Area: finality.

**Found by** an independent test of the fixes to hand-backs: `epochs/copies-forget-a-proven-read-node`.

**How it showed.** Most disks were replaced with a backup. A read node proved a later lock, crashed while it handed the blocks back, and returned after 4 s. By then the chain had resumed, with no order from anybody. About 20,000 final payments were undone, and it halted on the fork.

**Cause.** A proven lock was forgotten 3 s after its link ended. A read node that had gone was taken for one that had been given up.

**Fix.** Each validator remembers the latest lock that was ever proven, and tells the others while it waits. An old copy counts as empty until it has that lock, or `disk trust` gives it up.
That order waits until the read node has been gone for 20 s, and says what it gives up.

The lock was not saved until [a later fix](backups-resume-while-a-read-node-is-down.md).

**Cost.** Availability: stopping a read node no longer lets copies resume the chain, which now takes an order at each, and up to 20 s. Protocol: the message between validators has one more number.

**Test.** `TestOldCopiesDoNotResumeTheChainWhileAReadNodeHoldsMore`, which used to demand the mistake, and `TestAnOrderToTrustADiskWaitsForAReadNodeThatHasJustGone`, in `internal/node/validator`.
