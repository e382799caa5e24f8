# An index that was stopped just after it found a conflict forgot it

> Area: index.

**Found by** `TestAConflictOutlastsAStartThatReachesOnlyTheUndoneSide`, which failed once on PostgreSQL on a busy machine. It has no script.

**How it showed.** The status said `conflict`, and the index was stopped. It started again beside the undone side alone, and vouched for an undone payment.

**Cause.** A conflict holds before it is saved, so that a hung database cannot delay it. The stop cancelled the save.

**Fix.** A stop waits up to 10 s for that.

**Cost.** An index in conflict takes that much longer to stop if its database hangs.

**What remains.** One that is killed before the database has answered has no record of the conflict, and finds it again only from a node that has the restart. See [the later entry](conflict-from-an-outage-is-never-saved.md).

**Test.** `TestAConflictIsSavedEvenIfTheIndexIsStoppedAtOnce`, in `internal/index`.
