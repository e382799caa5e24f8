# A conflict that was found while the database was down was never saved

> Area: index.

**Found by** a review of [an earlier fix](stop-forgets-a-new-conflict.md). It has no script.

**How it showed.** A node of a fork's other side showed the index a conflict while the database refused writes, and then went away. The database came back.
However much later the index was stopped, its next start showed the undone payment as final.

**Cause.** A write that had failed was repeated only when a node showed the conflict again.

**Fix.** The index keeps what it believes apart from what it has saved, and repeats a failed write twice a second.

**Cost.** None that is known.

**What remains.** [A later fix](index-forgets-a-conflict-that-its-database-refused.md) saves the conflict in a file too. An index that ends before either write has worked forgets it. Its database then holds the same bytes as if it had ended just before it heard.
To be safe from that, every index would have to show nothing after a start until a current node had answered, also in an ordinary halt. Even then it would believe a node of the undone side that runs on.
Such an index says `stale` and holds its webhooks while no current node answers (`TestKnownIssueAnIndexThatCanSaveAConflictNowhereForgetsIt`).

**Test.** `TestAConflictIsSavedOnceTheDatabaseIsBackThoughNoNodeRepeatsIt`, in `internal/index`.
