# An index forgot its conflict at a start

> Area: index.

**Found by** an independent test of the clients: `clients/index-forgets-its-conflict-at-a-start`.

**How it showed.** An index had found that a forced restart undid its chain. Started again, it reached a removed validator first, and sent a final webhook for a payment that the chosen chain never had.

**Cause.** Any current node that carried on from the index's rows ended the conflict. A new process did not know the restart, so the removed validator counted as current.

**Fix.** The index saves the restart's epoch with the conflict. That ends only once its client knows of that restart, or of an act that overrules it.

**Cost.** Schema 5 adds `progress.conflict_epoch`. A conflict that an older build saved has no epoch, which was [a bug of its own](upgraded-index-forgets-its-conflict.md).

**Test.** `TestAConflictOutlastsAStartThatReachesOnlyTheUndoneSide` in internal/index.
