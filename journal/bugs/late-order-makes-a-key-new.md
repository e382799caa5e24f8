# An order that was heard late made a key count as new

> Area: finality.

**Found by** a review of the rules for [new keys](readded-key-seals-a-second-side.md).

**How it showed.** Only in a test. The validators were cut off for a marker's lifetime just after `resume`. A founder with an empty disk then took the order, and would have sealed without a note.

**Cause.** An order with no freeze left was taken for the one that begins an epoch.

**Fix.** It counts as that only if no validator shows that the epoch has run.

**Cost.** None.

**Test.** `TestAnOrderThatIsHeardAfterItsFreezeMakesNoKeyNew`.
