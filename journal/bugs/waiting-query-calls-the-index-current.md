# A query that had waited called a stale index current

> Area: index.

**Found by** a review of the index's limits: `clients/waiting-query-calls-the-index-current`.

**How it showed.** A query waited for the database, and meanwhile the index's only node died. Over 5 s later the answer said `"stale": false`. A conflict that began in that time was missed too.

**Cause.** The health was read once, before a wait of up to 10 s for the caller's turn, a connection and the tables.

**Fix.** It is read again once the snapshot is taken, and the worse of the two counts. A conflict is checked again once the answer is ready.
A snapshot that the writer cannot have left between the two readings, such as a backup that it has yet to notice, is stale.

**Cost.** None.

**Test.** `TestAnAnswerThatHasWaitedForItsTurnDoesNotFlatterTheIndex`, in `internal/index/httpapi`.
