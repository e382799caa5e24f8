# A bit in a young folder's manifest made paid purchases expired again

> Area: finality.

**Found by** an independent test of storage.

**How it showed.** A validator was restarted before its database's first flush, and a bit then flipped in its manifest. It started without its first run's rows, and called final payments expired.

**Cause.** Only the absence of the identity row shows that the first batches are lost. In version 3, every start and every new epoch wrote that row again, to raise the format.

**Why no test noticed.** The test of [the first fix](manifest-bit-false-expired.md) opens a bare store, and it is the replica that wrote the row. That test and the sweep of damage also use only folders of three runs.

**A first fix** wrote that row only when the format changed, with a note that the database had tables. That missed the folders that 0.2.0 wrote, and a folder that switched to version 3 or 4 in its first run and then lost its first log.

**Fix.** Nothing depends on that row any more. A database without tables must have its beginning in its logs, so a start reads their first batch. If that removes the number of an earlier batch, the folder is damaged.
0.2.0 may already have run on such a folder, which leaves a sound database. So a start also requires the first header of each stretch of history that the folder claims.
That check at first refused a sound folder, as the replica's random test showed: pruning can leave an empty stretch that begins in a gap. Those are now exempt (`TestPruningUpToASnapshotsOwnBlockIsNoDamage`).

**Cost.** A few reads at a start. A folder on which 0.2.0 has run without its first blocks is set aside at the upgrade.

**Test.** `TestTheLossOfTheFirstBatchesShowsAlthoughTheIdentityWasWrittenAgain` in `internal/state/store`. `TestAYoungFolderThatLosesItsFirstRunIsSetAside` and `TestAFolderThatHasRunOnWithoutItsFirstBlocksCallsNoPaymentExpired` in `internal/node/daemon`.
