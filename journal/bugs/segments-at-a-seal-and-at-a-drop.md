# Sealed totals counted unsealed payments, and a backlog missed dropped segments

> Area: index.

**Found by** two independent readings of the index. Both were then staged.

**How it showed.** While sealing was paused, totals at `sealed` included payments that had no seal. An endpoint that was restored just before a drop was not told of payments whose rows had been spared for it.

**Cause.** A final segment's saved sums were used whole, also by a view that ends within it. An account's backlog looked its payments up by keys, whose segments a drop deletes at once.

**Fix.** Saved sums count only for segments that end within the view. Behind the horizon a backlog reads the rows in order.

**Cost.** None that is known. It was not timed.

**Test.** `TestSealedTotalsLeaveOutTheUnsealedPartOfASavedSegment` and `TestARestoredEndpointHearsOfPaymentsInDroppedSegments`.
