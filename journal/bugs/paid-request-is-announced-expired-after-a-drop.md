# A paid request was announced as expired after a drop, or with `--skip-past`

> Area: index.

**Found by** an independent test of the index, and a review of the design.

**How it showed.** A request was paid while its group's file was missing, and its month was dropped. The endpoint got only `request.expired`. So did one that watched an older request before a new index had its first block.

**Cause.** The writer kept the horizon that it had started with, and took a missing row for no payment. The sweep also deleted payments whose messages were still owed.

**Fix.** The sweep waits while any endpoint is owed something, and the status says so. The writer reads the horizon in each transaction. `announceEnd` says `expired` only under the query's own conditions, `IsOver` and `KnowsRequest`.

**Cost.** An endpoint whose group is gone keeps dropped rows on the disk until it is removed.

**Test.** `TestADropSparesWhatAPausedEndpointIsOwed` and `TestAnIndexThatSkipsThePastDoesNotAnnounceAnOlderRequestAsExpired`.
