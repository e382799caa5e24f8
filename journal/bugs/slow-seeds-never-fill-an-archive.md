# An archive with two slow seeds never got its history

> Area: storage.

**Found by** an independent test of the operator's tools: `operator/slow-seeds-never-fill-an-archive`. The fix for [a frozen seed](frozen-seed-stalls-an-archive.md) had caused it.

**How it showed.** With seeds whose disks took 15 ms for a read, a new archive fetched nothing.

**Cause.** A seed sent nothing until it had read up to 128 partial blocks, and the archive gave up after 5 s if it had another to ask. Validators wait no longer for each other.

**Fix.** A node stops reading after a second, and answers with what it has. Once every seed has failed in a row, an archive waits 30 s, as it does for a single one.

**Cost.** Slow disks give shorter answers.

**Test.** `TestAnAnswerFromASlowDiskIsShortAndInTime` and `TestSeedsThatAreAllSlowToBeginAreWaitedFor` in `internal/node/backfill`.
