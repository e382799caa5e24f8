# A validator that missed its own removal could not hand the sealing over

> Area: halts.

**Found by** an independent test of recovery.

**How it showed.** One of three was restarted just as it was removed. It ran, and sealing stayed paused.

**Cause.** It signed only if it held the base, and a key without a seat is given no blocks.

**Fix.** Its calls already brought it a path from its last lock to the base, to look for a fork. That path now counts, since all that it has pledged lies before that lock.

**Cost.** None that is known. It was not timed.

**Test.** `TestARemovedValidatorThatMissedItsLastBlockHandsOverOnAPathToIt` and `TestARemovedValidatorLearnsThatItsChainLeadsToTheBase`.
