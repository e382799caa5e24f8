# An index's false conflict stays if its list names a dead node

**Found by** an independent test of [an earlier fix](index-takes-no-answer-for-a-conflict.md): `clients/known-false-conflict-stays-beside-a-dead-node`.

**How it shows.** The index still answers `conflict` after its read node can show that the restart kept its rows.

**Cause.** Such a conflict ends on `ErrReset`, which `Follow` does not yield while a node is out of reach.

**Not fixed yet.** `checkRestart` could end it, if `isKept` holds and a poll has found a current node. That must not end a conflict which has another cause.

**Test.** The script, which is expected to fail.
