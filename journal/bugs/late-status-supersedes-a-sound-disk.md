# A late status from an ended process made a sound disk count as an old copy

> Area: halts.

**Found by** the simulator, in seed 3461 of `storm-growth`. It has no script.

**How it showed.** A validator that had been killed for 5 ms was told that another machine may have run it. The bare majority that was left then never recovered.

**Cause.** A peer saved the incarnation in any status that claimed no memory, even if that status was not live. One from the validator's previous process arrived more than a second late, and replaced the present incarnation.

**Fix.** A peer remembers the incarnation that it last replaced, and only a live status can bring that back. A late status of one that it never saw, or saw before its own start, still can.

**Cost.** None.

**Test.** `TestALateStatusOfAnEndedProcessDoesNotSupersedeItsSuccessor`.
