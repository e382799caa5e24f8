# Sends at a source's rate shut out all its questions

> Area: strangers.

**Found by** an independent test of the clients: `clients/sends-starve-questions`.

**How it showed.** A source with a rate of 100 sent 130 payments a second. At most 1 of 100 other calls was answered, so a purchase moved money and ended undecided.

**Cause.** [The fix for the opposite mistake](proofs-starve-sends.md) let sends in by a credit of their own, but still charged them to the common one, which then never recovered.

**Fix.** Sends and other calls are each sure of half the rate, and may use what the other kind leaves. A first cure gave each the whole rate, but a review found that this broke the limit's own promise. A refusal's `retry_after` comes from the credit that ran out.

**Cost.** Beside a flood of questions, sends get half the rate, and no longer all of it.

**Test.** `TestSendsAtTheWholeRateHoldUpNoQuestion` and `TestSendsAndQuestionsTogetherStayWithinTheRate` in internal/node/rpc.
