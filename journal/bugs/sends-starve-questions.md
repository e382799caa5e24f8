# Sends at a source's rate shut out all its questions

**Found by** an independent test of the clients: `clients/sends-starve-questions`.

**How it showed.** A source with a rate of 100 sent 130 payments a second. At most 1 of 100 other calls was answered, so a purchase moved money and ended undecided.

**Cause.** [The fix for the opposite mistake](proofs-starve-sends.md) let sends in by a credit of their own, but still charged them to the common one, which then never recovered.

**Fix.** Sends and other calls each have a credit, and neither spends the other's. A refusal's `retry_after` comes from the credit that ran out.

**Cost.** A source that makes both kinds of call can use twice its rate.

**Test.** `TestSendsAtTheWholeRateHoldUpNoQuestion` in internal/node/rpc.
