# A stale first node decided where a wait or a new subscription began

> Area: clients.

**Found by** an independent test of the clients: `clients/stale-first-node-sets-the-start`.

**How it showed.** A paid request was not confirmed, and a new shop was shown old sales as if they were new, although its second node was current.

**Cause.** `Follow` took its first cursor, and `AwaitRequest` its latest block, from whichever node answered. Neither looked at `as_of.stale`. Nor did `Status` and `Block`.

**Fix.** `Follow`, `Status` and `Block` settle for a stale node only when all others have been tried, and then for the one that has got furthest.
`AwaitRequest` waits for a node that is current or has passed the request's first slot, and so no longer gives up after three laps.

**Cost.** While no node is current, these calls ask each node before they answer.

**Test.** The four cases on stale nodes in [`histories.txt`](../../internal/lab/retrytest/histories.txt), which both clients are tested against.
