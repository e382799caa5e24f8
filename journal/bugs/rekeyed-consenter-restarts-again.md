# A consent began a restart for the second time

> Area: finality.

**Found by** an independent test of the fixes to sealing and recovery.

**How it showed.** A restart gave a validator a new key. That one consented, and stayed cut off. The others finalized payments, and lost their disks. When the link healed, the chain went on from the restart's base, without any order.

**Cause.** A consent stands for the first order of its epoch, since that cannot begin without the process. But it can begin without a new key, or on another host with the same key. That order was checked against nothing.

**Fix.** Only the consent of a validator that the epoch needs stands for the order. It does not if any validator's round, lock or record shows that the epoch has run.

**Cost.** If every kept validator's process restarts before the epoch begins, it takes `kestrel resume`, even if one with a new key has run on.

**Test.** `TestAConsentDoesNotBeginARestartThatHasRunWithoutItsProcess`.
