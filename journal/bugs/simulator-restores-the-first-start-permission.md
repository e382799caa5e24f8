# The simulator took a restored permission for a double signature

**Found by** the simulator's `storm-old-epochs`, in seed 627.

**How it showed.** The sole founder of a network that had grown signed a second first block.

**Cause.** The simulator was wrong. It gave that founder a backup from between `disk init` and its first start, took its record away, and cut it off.
The [runbook](../../docs/runbook.md#prepare-the-first-start) forbids such a backup. The founder then holds the same bytes and hears the same messages as at the real first start, so no rule could stop it.

**Fix.** When that has happened to every founder, the simulator judges them as founders who were all prepared again. They may begin a second chain, which must not touch the first, and must stop once they hear of it.

**Cost.** None.

**Test.** `TestABackupThatHoldsThePermissionIsJudgedAsASecondStart` in `internal/lab/sim`.
