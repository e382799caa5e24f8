# An archive kept asking the seed that lacked a damaged row

> Area: storage.

**Found by** an independent test of the mending of history: `operator/mend-never-asks-a-second-node`.

**How it showed.** With one of two seeds keeping only receipts, damaged signed payments stayed damaged.

**Cause.** An answer without the sub-blocks counted as a success, so that seed was not passed over.

**Fix.** It counts as a failure, and the next source is asked for the same partial block.

**Cost.** None.

**Test.** `TestADamagedRowIsAskedOfTheNextSourceIfOneLacksIt` in `internal/node/backfill`.
