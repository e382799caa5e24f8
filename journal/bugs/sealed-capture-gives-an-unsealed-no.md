# A capture at `sealed` gave an unsealed no

> Area: clients.

**Found by** an independent test of the clients.

**How it showed.** While sealing was paused, it said for good that its hold was released.

**Cause.** A closed hold was read at `final`, whatever the level.

**Fix.** At `sealed`, an error that speaks of the hold's fate waits for the seal of that state.

**Cost.** While sealing is paused, such a call waits.

**Test.** `TestACaptureAtSealedWaitsForTheSealOfANo` in `client`, and the SDK's `capture.test.ts`.
