# After an outage of its server, a shop's webhooks never resumed

> Area: index.

**Found by** an independent test of the index: `clients/failed-webhooks-are-never-recorded`.

**How it showed.** PostgreSQL was a round trip of 60 ms away. A shop was paid 4,000 times while its server was down, and got no webhook once that was back.

**Cause.** Recording the failures took [a round trip for each](dead-shop-stalls-webhooks-at-a-distant-database.md). The transaction outlasted its 30 s, and was tried again for ever.

**Fix.** The same: the statements are sent together.

**Cost.** None.

**Test.** `TestFailedAttemptsDoNotCostARoundTripEach`, in `internal/index/database`.
