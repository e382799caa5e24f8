# A bit in a young folder's manifest made paid purchases expired again

**Found by** an independent test of storage.

**How it showed.** A validator was restarted before its database's first flush, and a bit then flipped in its manifest. It started without its first run's rows, and called final payments expired.

**Cause.** Only the absence of the identity row shows that the first batches are lost. In version 3, every start and every new epoch wrote that row again, to raise the format.

**Why no test noticed.** The test of [the first fix](manifest-bit-false-expired.md) opens a bare store, and it is the replica that wrote the row. That test and the sweep of damage also use only folders of three runs.

**Fix.** `Store.RaiseFormat` gives the row only if the format changes. A folder that switches to version 3 in its second run must write it once, and then also notes that its database has tables. If it has none at a later start, it is damaged. A folder that 0.2.0 has switched lacks that note.

**Cost.** One read at a start, and at a change of epoch.

**Test.** `TestAYoungFolderThatLosesItsFirstRunIsSetAside` in `internal/node/daemon`, and `TestAFolderThatRaisedItsFormatInItsSecondRunNoticesTheLossOfItsFirst` in `internal/state/store`.
