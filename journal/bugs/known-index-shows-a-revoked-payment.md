# The index showed a revoked payment as current for a second

> Area: index.

**Found by** an independent test that followed the leads in the clients (`leads-clients/known-index-shows-a-revoked-payment`).

**How it showed.** The index's only node froze on the losing side of a split. For up to 1,018 ms after the chain had replaced a payment, the index showed it as provisional and not stale.

**Cause.** One limit of 2 s served both for "the lists are complete" and for "provisional rows may be shown".

**Fix.** For questions and webhooks at the provisional level, the index is stale from 500 ms behind, like a node.

**Cost.** An index that is 0.5 to 2 s behind, as SQLite can be at full load, now shows and announces payments only once they are locked.

**Test.** `TestProvisionalPaymentsAreHiddenHalfASecondAfterTheNodesFallSilent`. The older tests keep their 2 s when they run on the real clock.
