# A transfer that was fetched again could vanish from the index

> Area: storage.

**Found by** an independent test of disks, as a lead from reading the code. Only the test shows it.

**How it showed.** A node pruned many blocks with Ethereum transfers, and its `retain` was raised at once. When it had its whole history back, it called a final transfer pending.

**Cause.** The index's rows for pruned transfers are swept slowly, from the oldest up, and the backfill writes them again from the newest down. Where the two met, the sweep deleted the rows of a block that was half fetched.

**Fix.** Nothing is swept while the retention reaches under the history, and a block that has left the retention is not added.

**Cost.** Those rows stay until the retention has passed them again.

**Test.** `TestATransferThatIsFetchedAgainIsNotSweptOutOfTheIndex` in `internal/node/backfill`.
