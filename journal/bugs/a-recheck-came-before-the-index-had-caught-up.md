# A shop was asked to recheck before the index had caught up

> Area: index.

**Found** by an independent test of the index's books, by reading. `provisional.recheck` tells a shop to suspend the payments that the index does not find. A restored index sent it with its first transaction, while it still lacked them all.

**Cause.** The message waited only for its seq to be locked, and that was the backup's.

**Fix.** A courier leaves rechecks out while the index is stale. It does not ask for more than that, since a far index is never current at the level `provisional`.

**Test.** `TestAShopIsAskedToRecheckOnlyOnceTheIndexHasCaughtUp`.

**Cost.** The recheck comes later, by as long as the index takes to catch up.
