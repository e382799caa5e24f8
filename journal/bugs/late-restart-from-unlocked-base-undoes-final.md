# A late restart from an unlocked base undid the running chain

> Area: finality.

**Found by** an independent test of restarts, with `epochs/late-restart-from-unlocked-base-undoes-final`.

**How it showed.** A forced restart reached one validator, which went down. The three that it removes resumed, and finalized a payment. When the holder returned the restart began, although all were in touch, and the payment was gone.

**Cause.** A kept validator had been the proposer, and had added partial blocks that the majority later replaced. The base was the last of those. Only a chain that descended from the base held a restart back, so the majority was taken for the losing side of a fork.

**Fix.** The act names the last partial block that is known to have a majority's votes. Any chain that descends from that, and goes beyond the base or into a later term, holds the restart back.

**Cost.** The act of a restart, a saved consent and the calls between validators have new formats.

**Test.** `TestAChainThatHasReplacedARestartsUnlockedBaseOutrunsIt` and `TestARestartKeepsWhatItsValidatorsHoldAndDropsNoOtherVote`.
