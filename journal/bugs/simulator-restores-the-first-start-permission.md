# The simulator took a restored permission for a double signature

**Found by** the simulator's `storm-old-epochs`, in seed 627.

**How it showed.** The sole founder of a network that had grown signed a second first block.

**Cause.** The simulator was wrong. It gave that founder a backup from between `disk init` and its first start, took its record away, and cut it off.
The [runbook](../../docs/runbook.md#prepare-the-first-start) forbids such a backup. The founder then holds the same bytes and hears the same messages as at the real first start, so no rule could stop it.

**Fix.** When that has happened to every founder, the simulator judges them as founders who were all prepared again. They may begin a second chain, which must not touch the first, and must stop once they hear of it.

**Still open** for real operators who do that: `epochs/known-founders-restored-from-before-the-first-start`. Only the wall clock differs between the two histories.
A permission that expires would narrow it to restores within that time, and have operators repeat `disk init` whenever a founder is late. We have not tried that.

**Cost.** None.

**Test.** `TestABackupThatHoldsThePermissionIsJudgedAsASecondStart` in `internal/lab/sim`.
