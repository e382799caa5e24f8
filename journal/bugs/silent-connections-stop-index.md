# Silent connections to PostgreSQL stopped the index for minutes

> Area: index.

**Found by** an independent test of the index (`index/silent-connections-stop-index`).

**How it showed.** After a failover that reset no connection, the index was stale for 179 s, and named no problem for the first 60.

**Cause.** Each pooled connection was found dead only by a transaction's limit of a minute, one after another.

**Fix.** Both ends use TCP keep-alives, and on Linux the index also limits how long data may go unacknowledged. A silent connection ends in 10 s. A write that has taken 5 s is named as the problem.

**Cost.** None.

**Test.** `TestAConnectionToPostgreSQLCannotStaySilentForLong` and `TestADatabaseThatDoesNotAnswerIsNamed`.
