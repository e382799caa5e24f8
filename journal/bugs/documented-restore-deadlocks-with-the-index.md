# The documented restore often deadlocked with the running index

> Area: index.

**Found by** an independent test of the clients: `clients/documented-restore-deadlocks-with-the-index`.

**How it showed.** Under ten queries a second, 3 of 10 runs of `pg_restore --clean --single-transaction` were rolled back.

**Cause.** The restore and the index's transactions took the tables in different orders, and PostgreSQL ended whichever had waited longer.

**Fix.** On PostgreSQL each transaction first takes a shared lock on all the tables. If it cannot have one within 100 ms, it lets go of the others, and tries again.

**Cost.** One more round trip to PostgreSQL for each query and each write. It was not measured.

**Test.** `TestATransactionNeverDeadlocksWithARestore` in internal/index/database.
