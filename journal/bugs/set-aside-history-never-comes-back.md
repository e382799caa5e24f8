# History that a node had set aside never came back

> Area: storage.

**Found by** an independent reading of the storage code.

**How it showed.** One damaged segment spoils every checkpoint. A node without a bucket then set its whole folder aside, and if no other node had that history, nothing brought it back. A sole validator could not start again.
For the same reason, a node whose history was needed could not give up a folder with a bad sector, and stopped at every start.

**Cause.** A start knew one source of a ledger, the checkpoints, and nothing ever read a `damaged-*` folder.

**Fix.**

- A checkpoint that cannot be read gives way to the one before, as a damaged one does.
- Without any, the node replays from the latest ledger that it has kept for `verify`, or from the genesis. That needs no peer.
- Whatever the cause of setting a folder aside, it is then searched like a bucket's catalogs, and trusted no more than a seed. A search leaps over long runs of damage.
- So after three stops for a bad sector, a node whose history is needed sets its folder aside too, if the database opens and the disk has room.

**A bad block hides more than its own rows.** It spans a range of keys, and the database refuses every older row in that range, which may be all headers. So the search reads each table by itself once the database fails.

**What is left.** A validator whose vote is needed still stops. The sector may hold that vote, or a block that only it and a dead validator have locked, and no other copy exists.
A node whose history is needed does not give up a database whose log cannot be read. Nor does a pruning validator give up a folder unless others hold all of it, since an empty disk does not fetch what it alone kept for an archive.

**Cost.** None on a payment's path. A rebuild replays receipts of up to 50 times the ledger's size before the node serves, where it used to load a peer's snapshot: for a ledger of gigabytes, that may be hours. We did not measure it. History that comes back takes its room twice, until the operator deletes the old folder.

**Test.** `TestANodeWithoutASoundCheckpointRebuildsItsLedger` and `TestABadSectorInACheckpointStopsNoStart` in `internal/node/daemon`, `TestAnArchiveTakesItsHistoryBackFromTheFolderThatItSetAside` in `internal/node/reader`,
`TestABadBlockOfAFolderThatWasSetAsideHidesNoOlderRow` in `internal/state/store`, and `TestAValidatorGetsPastABadSectorUnlessItsDataIsNeeded` in `internal/node/validator`. `TestKnownIssueABadSectorKeepsStoppingAValidatorWhoseVoteIsNeeded` there shows what is left.

**What was open at commit 55fcbc4c.** A bad sector keeps stopping a validator whose vote is needed, until its operator mends or copies the disk. So it does a node whose history is needed, if it hits the database's log, or the disk is half full. Shown by `TestKnownIssueABadSectorKeepsStoppingAValidatorWhoseVoteIsNeeded`.
