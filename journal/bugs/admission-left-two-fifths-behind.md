# Admission let two fifths fall behind, so sealing stopped

> Area: load.

**Found by** an independent test of the limits. Two of five validators on slow hosts fell 8 to 12 s behind at 20,000 payments a second. Seals were as late, nothing was refused, and one more failure halted the chain for 11 s.

**Cause.** The shared backlog was at most twice that of the quickest majority, and left out those that stall or recover. A validator that trails has no backlog to report anyway, since it is sent only the history that it can take.

**Fix.** The lag of the last validator that a seal needs is a signal of its own, [measured by its locks](../overloads-that-end.md#the-validators-that-a-seal-needs). The chain is then offered 70 to 110% of what that one gets through.

**Cost.** The chain carries only about 90% of what its slowest quarter can. With three validators that is the slowest one.

**Tests.** `TestTheChainGoesNoFasterThanTheValidatorsThatASealNeeds`, `TestValidatorsThatNoSealNeedsDoNotSlowTheChain` and `TestWhoCountsAsTheLastThatASealNeeds`.
