# A read node on a thin link began its snapshot afresh for ever

> Area: halts.

**Found by** an independent test of the read nodes: `readers/slow-snapshot-never-ends`.

**How it showed.** With two seeds and 1.5 Mbit/s, a node received three times the snapshot and stayed at seq 0.

**Cause.** A snapshot at under 256 KiB a second did not count as progress, so the node moved to the next source, which has another snapshot.

**Fix.** The node notes which sources' snapshots were too slow. Once that holds for every linked seed that could serve it, the link is to blame, and 16 KiB a second is enough.
An upstream follows a snapshot with history, although it may have a newer snapshot by then.

**Cost.** Each seed is still tried first. A hostile upstream can hold a node at the lower rate if no honest seed is linked, or if the honest seeds' snapshots were slow too.

**Test.** `TestANodeStaysWithASlowSnapshotOnceEverySeedHasBeenAsSlow` and `TestASlowSnapshotDoesNotKeepANodeFromASeedThatMayBeQuicker` in `internal/protocol/tree`, and
`TestHistoryFollowsASnapshotEvenIfThereIsANewerOne` in `internal/node/relay`.
