# An unsigned act from anybody made the validators ban each other

> Area: strangers.

**Found by** independent tests of hostile input and of the ledger: `input/unsigned-act-halts-chain` and `ledger/unsigned-act-halts-chain`.

**How it showed.** A client with no key sent an unsigned change of validators to one validator, for the lane of another. The first then banned the second for 2 s. Repeated for every pair of seven, that stopped nearly all payments.

**Cause.** The lane judged whether the validators were ready before it asked who had signed, and its refusal had a sentence for each seat. The owner sent that back at any length, and the receiver took an answer of over 1,024 bytes for a lie.

**Fix.** Every error that goes to another node, between validators or down the relay tree, passes `transit.Fit`, which shortens it to what the receiver takes. Only an authorized act is judged for readiness.
A forwarded payment that fails the owner's checks is now refused, and its sender is not banned: two honest validators in different epochs can disagree about a lane.

**Cost.** A long refusal loses the middle of its message when it is forwarded. No format changed.

**Test.** `TestARefusalOfAnyLengthIsNoLie`, `TestValidatorsInDifferentEpochsDisagreeAboutALaneWithoutALie` and `TestActsOnARunningChain` in `internal/node/validator`, and `TestAnErrorOfAnyLengthIsPassedOnWithoutALie` in `internal/node/relay`.
