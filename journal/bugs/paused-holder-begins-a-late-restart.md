# A late restart began because its only validator was frozen while it waited for calls

> Area: finality.

**Found by** the simulator's `storm-half-sent-faults`, in 1 of 500 seeds, and shown on real processes by `epochs/paused-holder-begins-a-late-restart`.

**How it showed.** A forced restart kept one validator, and the others had finalized more without it. Its host was frozen for 6 s. It began the restart as it woke, although the others were in reach, and their final payment was undone.

**Cause.** The four seconds that a restart allows for calls ran on during the pause. Several validators lose touch in a pause and start the wait again, but a sole one is its own majority.

**Fix.** After a step that is over a second late, a small committee whose disks are in doubt waits four seconds for calls. That also covers a founder on an old disk.

**Cost.** Those four seconds, for a validator among up to three that is paused while it rejoins.

**Test.** `TestAPauseDoesNotEndTheWaitForCalls` in `internal/node/validator`.
