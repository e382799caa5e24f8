# A capture built on a step that was then revoked

> Area: clients.

**Found by** an independent test of the clients.

**How it showed.** A capture of all took 60 of 100 and released the rest, after a provisional step of 40 was revoked. Its repeat exited with 3.

**Cause.** The capture took its figure, and its refusals, from the provisional hold.

**Fix.** Every capture and release waits until the hold's earlier steps are locked.

**Cost.** A hold's later steps take one more read, and may wait for a lock. The first takes none.

**Test.** `TestACaptureDoesNotBuildOnAStepThatIsThenRevoked` in `client`, and the SDK's `capture.test.ts`.
