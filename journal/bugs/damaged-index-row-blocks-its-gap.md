# A damaged row of the index blocked a gap for good

> Area: storage.

**Found by** an independent reading of the code. It has no script, since the damage must hit one of a few small rows.

**How it showed.** In a test, a node that had fetched part of a gap never got the rest.

**Cause.** A gap adds its entries to the row of each expiry before a block joins the history, and failed if it could not read that row. Repair makes such a row anew, but only from blocks that have joined.

**Fix.** The gap makes the row anew itself, from the blocks that it has stored.

**Cost.** None.

**Two gaps.** After two jumps within a minute, a row can need the blocks of an older gap too, and still blocked both. The older gap is now fetched when the newer fails on such a row.

**Test.** `TestADamagedRowOfTheIndexDoesNotBlockItsGap` and `TestADamagedRowOfTheIndexThatNeedsTwoGapsIsMadeAnew` in `internal/node/backfill`.
