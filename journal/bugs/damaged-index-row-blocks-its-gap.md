# A damaged row of the index blocked a gap for good

**Found by** an independent reading of the code. It has no script, since the damage must hit one of a few small rows.

**How it showed.** In a test, a node that had fetched part of a gap never got the rest.

**Cause.** A gap adds its entries to the row of each expiry before a block joins the history, and failed if it could not read that row. Repair makes such a row anew, but only from blocks that have joined.

**Fix.** The gap makes the row anew itself, from the blocks that it has stored.

**Cost.** None.

**What is left.** By the code, a row that also needs blocks of a second, older gap still cannot be made anew. That takes two jumps within a minute of the chain, and was not reproduced.

**Test.** `TestADamagedRowOfTheIndexDoesNotBlockItsGap` in `internal/node/backfill`.
