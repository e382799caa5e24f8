# An unsigned act halted a half-upgraded chain

> Area: halts.

**Found by** an independent test of upgrades.

**How it showed.** A stranger sent a new validator an unsigned `end` for an old validator's lane. The old one could not decode it, and banned its honest peer.

**Cause.** Nodes forwarded `end`, `successor` and `waiver`, although those never enter a block. Only the lane's owner checks who signed.

**Fix.** `checkInEpoch`, which guards both sends and forwarded payments, refuses the three kinds as `act_not_allowed`.

**Cost.** One test for nil in each send.

**Test.** `TestAnActThatNeverEntersABlockIsNotPassedOn`.
