# Damaged rows that nobody had held up the mending of all others

> Area: storage.

**Found by** an independent test of the operator's tools: `operator/lost-rows-hold-up-all-mending`.

**How it showed.** An archive had lost a minute's signed payments, which the validators had pruned. A header that was damaged later stayed so, though every seed had it.

**Cause.** Each pass began at a random damaged row, and ended at the first that nobody had. And with 4,096 such rows listed, no more could be, and the scrub stood still for good.

**Fix.** A pass begins with the rows that have failed least often, the last to be found first. Sub-blocks have a turn of their own, and their own places in the list. When a full list has not changed for a minute, the scrub forgets most of it and goes on. Its next round finds those rows again.

We did not delete the lost rows. A volume that is missing or wrong may be put back from a backup, and this node's may be the only copy.

**Cost.** The list can be twice as long. Each round takes a minute more for every 3,584 rows that stay lost, and logs them again. `kestrel_missing_blocks` counts only the rows that are listed, as before.

**Test.** `TestRowsThatNobodyHasDoNotHoldUpTheMendingOfOthers` in `internal/node/backfill`, and `TestSubBlocksThatStayLostDoNotKeepOtherDamageFromBeingFound` in `internal/state/store`.
