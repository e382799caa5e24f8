# In a committee of two, an old disk was its own witness

> Area: finality.

**Found by** an independent test of the epochs: `epochs/two-validators-old-disk-votes-early`.

**How it showed.** A validator on a backup could not reach the other at first. It voted long before it had caught up, and its lane then dropped every payment.

**Cause.** A minority of two is nobody, so one unproven disk was enough to find a fence. That fence lay just above the backup's round, and the lane took its numbers from there.

**Fix.** A fence also needs a majority in touch, without which nothing can be locked anyway.

**Cost.** None.

**Test.** `TestOneOfTwoIsNotItsOwnWitness`, in `internal/protocol/consensus/trust_test.go`.
