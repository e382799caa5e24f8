# A gap that nobody could fill held up every older one

> Area: storage.

**Found by** following up a suspicion about nodes with two gaps. On real processes both are reported and filled if a source has both: `operator/two-gaps`. Only the test shows the other case.

**How it showed.** With a source that had only the older gap's blocks, such as an old backup, the node never asked for them.

**Cause.** Only the gap under the latest span of the history could be opened.

**Fix.** A gap can be opened under any span. When every source has failed on one, the next older gets its turn.

**What was left.** Each gap was filled only from its top. [A later fix](blocks-under-a-lost-one.md) fetches the blocks under one that nobody has.

**Cost.** None.

**Test.** `TestAGapThatNobodyCanFillDoesNotHoldUpAnOlderOne` and `TestSeveralGapsCanBeFilledByTurns` in `internal/node/backfill`.
