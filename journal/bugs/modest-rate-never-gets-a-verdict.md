# At a modest rate a purchase never got its verdict

> Area: clients.

**Found by** an independent test of the clients: `clients/modest-rate-never-gets-a-verdict`.

**How it showed.** With a token's rate of 70 or less, at an idle node, neither client ever reported that a purchase had expired, or proved a payment from before a forced restart.

**Cause.** These take two calls in a row, and the first overdraws the rate. When the second was refused, the client paused and began again with the first.
The same held for the proofs of a new epoch, the search for a request's first block, connecting and subscribing, an act's fate, and the calls of a restart.

**Fix.** In both clients, a call that follows another at the same node waits out `rate_limited`, and is repeated by itself. A payment's send and its question still move to the next node.

**Cost.** No format changed. A node that serves one call and refuses the next holds the client for up to 3 s for each such call, before it tries another node.

**Test.** `client/followup_test.go` and `sdk/typescript/test/follow-up.test.ts`.
