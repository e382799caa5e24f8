# An archive that hung made a new disk fetch one answer every 30 s

> Area: storage.

**Found by** reading the code: `operator/hung-archive-slows-a-new-disk`.

**How it showed.** One validator had pruned, another had everything, and the archive was paused. After 80 s a new disk still lacked 103 blocks. With the archive stopped it had all after 4 s.

**Cause.** After each peer that was of no use, a validator turned to its archives, and waited 30 s for one that hung.

**Fix.** When all archives have failed, they count as down for twice as long as the last attempt took. The same new disk had all blocks after 33 s.

**Cost.** A validator may notice up to a minute later that a hung archive answers again. One that hangs still takes a third of its time for fetching. Pruning asks the archives by itself, as before.

**Test.** `TestAHungArchiveTakesOnlyPartOfTheTimeOfAValidatorThatFetches` in `internal/node/backfill`.
