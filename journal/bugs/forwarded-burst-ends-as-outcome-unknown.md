# A burst that was sent through another validator ended as `outcome_unknown`

> Area: load.

**Found by** an independent check of clients' histories. `history/forwarded-burst-ends-as-outcome-unknown` shows it.

**How it showed.** Without any fault, a quiet lane 40 ms from the others got 2,500 payments at once through another validator, four times. Up to 440 of the 10,000 got neither an acceptance nor a refusal.

**Cause.** [An earlier fix](known-sudden-load-is-refused.md) held payments for up to a second while a window opened. A validator that has forwarded a payment also waits for a second, and that includes the round trip.
Nothing tied the two numbers together.

**Fix.** The longer hold is undone. One of 700 ms was tried, and still left 524 and 956 unknown on busy processors: a burst's answers took up to half a second beyond the hold.
Package `transit` derives the validator's timeout from the longest hold, and the read node's from that. They are still 1 s and 1.5 s.

That left a second cause: the timeout took a queue for a loss. A burst's answers leave their owner together, and need several round trips to pass a connection that was idle.
With 70 ms each way, instead of the script's 40, 3,793 and 4,012 of the 10,000 ended as unknown. Now a node waits on while slow answers keep arriving, for up to twice its timeout.
None ended so in two such runs, nor in one with 100 ms, where 5,196 had.

**Cost.** A burst that would have got in within a second is refused again after 500 ms. While one owner's answers are slow, a send to a dead one may wait 2 s for `outcome_unknown` instead of 1, and 3 s at a read node.

**Tests.** `TestASendIsAnsweredAsSoonAsAVerdictIsOwed` in `internal/node/transit` fails with a hold of a second, and `TestPaymentsWaitOnWhileSlowAnswersKeepArriving` without the second fix.
`TestNoBurstIsHeldBeyondTheLongestHold` in `internal/protocol/admission` holds the limiter to its constant.
