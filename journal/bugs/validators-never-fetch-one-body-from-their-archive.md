# A node could ask the wrong source for one partial block for ever

> Area: storage.

**Found by** an independent test of the operator's tools: `operator/validators-never-fetch-one-body-from-their-archive`.

**How it showed.** With some signed payments lost for good, validators never fetched those just under the hole from the archive that held them, or from a peer while the archive was down.

**Cause.** The walk that should leave nothing out asked once for each partial block, and the sources take turns. With the wrong number of holes, the same source got the same question in every round.

**Fix.** That walk steps past a partial block only once every source has failed on it. This also goes for an archive's seeds.

**Cost.** Through a long hole that nobody can fill, the walk is slower by the number of turns. The script now cuts the archive off from signed payments, since it [no longer lacks any](archive-lacks-its-last-second.md) by itself.

**Test.** `TestEverySourceIsAskedForWhatLiesUnderAHole` in `internal/node/backfill`.
