# An index's false conflict stayed if its list named a dead node

> Area: index.

**Found by** an independent test of [an earlier fix](index-takes-no-answer-for-a-conflict.md): `clients/known-false-conflict-stays-beside-a-dead-node`.

**How it showed.** The index still answered `conflict` after its read node could show that the restart had kept its rows.

**Cause.** Such a conflict ended on `ErrReset`, which `Follow` does not yield while a node is out of reach.

**Fix.** The index also ends it by itself, once it has verified the path from its last lock to the restart's base, no node holds another restart that may begin, and a current node has answered since.
That node's chain descends from the rows, so no conflict can have another cause. The index remembers the proof, so that a later silence does not begin the conflict again.

**Cost.** None.

**Test.** `TestAConflictForWantOfAnAnswerEndsOnceTheRestartIsShownToHaveKeptTheRows` in `internal/index`, beside a dead node.
