# Dead endpoints stalled the index, and other shops' webhooks

> Area: index.

**Found by** an independent test of the index (`index/dead-endpoints-stall-index`).

**How it showed.** With 1,000 endpoints that refused connections, a healthy shop's webhooks came up to 9.3 s late, and the index was stale half of the time.

**Cause.** Each courier committed its own results, and the chain's writer queued among them for SQLite's one connection.

**Fix.** One recorder commits the results of all waiting couriers together (group commit).

**Cost.** None.

**Test.** `TestResultsThatWaitTogetherAreCommittedTogether`.
