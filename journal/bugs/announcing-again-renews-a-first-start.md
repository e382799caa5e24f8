# Announcing a successor again renewed its first start

> Area: finality.

**Found by** an independent test of the fixes to sealing and recovery.

**How it showed.** A successor had run, and its week had passed. Its act was submitted again. Rebuilt founders then took `--first`, and sealed the same money again.

**Cause.** Every submission wrote a new `begin-by`. One that met a rival successor also left an earlier file valid.

**Fix.** A submission writes the file only if there is none. One that meets a rival makes it expire.

**Cost.** For a successor that has missed its week, the file must be deleted by hand. A copy of the folder without the file still gets a new week.

**Test.** `TestOnlyTheSuccessorThatTheEndedNodesTakeCanBeBegun`.
