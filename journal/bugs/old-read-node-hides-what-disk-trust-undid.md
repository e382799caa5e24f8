# A silent node hid another's conflict from the Go client

> Area: clients.

**Found by** an independent test of [an earlier fix](index-announces-what-disk-trust-undid.md) (`epochs/old-read-node-hides-what-disk-trust-undid`).

**How it showed.** The chain was resumed from backups. Tills and an index listed one read node of this build, and one of 7ed8af3f. After 25 s the tills said only that no current node was in reach, and the index still listed an undone payment as final.

**Cause.** The old node says nothing for 400 ms, and the client left it for the other after 220 ms, so it never counted as tried. Each such visit doubles the wait, and each step forward halves it.
But the other node's reset, which the client refused, counted as a step forward.

**Fix.** Only an event that the client takes counts, as in the TypeScript SDK.

**Cost.** A node that opens subscriptions and then says nothing is borne for longer each time, until some node brings a step forward.

**Test.** `TestASilentNodeDoesNotHideAnothersConflict` in `client`.
