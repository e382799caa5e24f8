# Archives that were slow to sync stopped all pruning

> Area: storage.

**Found by** an independent test of the operator's tools: `operator/slow-archives-stop-all-pruning`.

**How it showed.** Two archives were level with the chain, but each sync took them 2 or 3 s. The validators pruned nothing, and logged that. Nothing was lost.

**Cause.** Since [an archive syncs before it vouches](archive-vouches-for-unsynced-blocks.md), its answer can take three or four syncs. A validator with several archives waited only 5 s for each, as if another could answer in its place.

**Fix.** It waits 30 s for each, as it did for a single one. What an archive vouches for has not changed.

**Cost.** The archives are asked one after another, so each that hangs now adds 30 s to a round, and not 5 s. Pruning then goes in such steps, on answers that are so much older. It still stops if every answer takes over 30 s.

**Test.** `TestAValidatorWaitsForArchivesThatAreSlowToSync` in `internal/node/backfill`.
