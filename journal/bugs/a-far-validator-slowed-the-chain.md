# One far validator held the chain at 1,000 payments a second

> Area: load.

**Found by** an independent test of [the brake for seals](../overloads-that-end.md).

**How it showed.** The route to one validator of three grew by 300 to 400 ms each way. Over half of 2,500 payments a second were then refused, though it could carry them all.

**Cause.** Its lag was read from its latest status, and so included the round trip, which no refusal can shorten.

**Fix.** The lag leaves out what a round trip has beyond 100 ms and the peer's own backlog.

**Tried first.** Leaving out the whole excess let slow validators trail by 1.5 s, since their busy loops lengthen the round trip. `TestTheChainGoesNoFasterThanTheValidatorsThatASealNeeds` caught that.

**Test.** `TestAValidatorThatIsOnlyFarDoesNotSlowTheChain`.
