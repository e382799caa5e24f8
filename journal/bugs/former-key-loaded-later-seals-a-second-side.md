# A former key that was loaded later sealed a second side

> Area: finality.

**Found by** an independent test of the fixes to sealing and recovery.

**How it showed.** As with [a key that was added again](readded-key-seals-a-second-side.md), but the validator came back with a new key. Its former key was then saved as `.next`, and completed the handover.

**Cause.** The keys were judged once, and the verdict also covered any that came later.

**Fix.** A process without a note that is given a former key waits for the others' pledges. A first note also rules out every handover up to the validator's first seat, which lasts across restarts.

**Cost.** None in ordinary use.

**Test.** `TestANewcomerDoesNotHandOverWithAFormerKeyThatItGetsLater`.
