# An index took a missing answer for a fork, for good

> Area: index.

**Found by** an independent test of [an earlier fix](tills-that-resume-together-get-a-false-conflict.md): `clients/index-takes-no-answer-for-a-conflict`.

**How it showed.** After a forced restart that undid nothing, an index came back at a read node from a snapshot, which had no upstream for 4 s. Long afterwards it still answered `conflict`.

**Cause.** An index with no current node rightly stops vouching if nobody shows that the restart kept its rows. But only a new lock ended that, and a node with a gap gives none.

**Fix.** It also ends when a current node reports a plain gap, and the index has verified the path from its last lock to the restart's base.

**Cost.** None. The index still answers `conflict` until then, since an abandoned node with no upstream looks the same.

**Test.** `TestAConflictForWantOfAnAnswerEndsOnceTheRestartIsShownToHaveKeptTheRows` in `internal/index`.
