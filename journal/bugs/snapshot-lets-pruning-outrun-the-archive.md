# A validator that loaded a snapshot pruned what no archive held

> Area: storage.

**Found by** an independent test of [the fix that makes pruning wait](pruning-outruns-the-archive.md): `operator/snapshot-lets-pruning-outrun-the-archive`.

**How it showed.** The archive was down. Each validator in turn came back from an outage by a snapshot, and deleted the blocks that it had kept. Then no node had them.

**Cause.** Both ends took the latest span of their history for all of it. So the validator saw no need to keep the older spans.

**Fix.** One function finds the unbroken run that a history has from a seq on. The validator leaps only over real gaps, and the archive vouches for its older spans too.

**Cost.** A few more reads of headers at each question, while there is a gap. Upgrade the archives first: an earlier one with a gap does not vouch for what lies under it.

**Test.** `TestASnapshotDoesNotLetPruningOutrunTheArchive` in `internal/node/backfill`.
