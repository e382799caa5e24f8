# A burst into a frozen node outran the hedges

> Area: clients.

**Found by** [tracing a failover](../what-a-failover-costs.md).

**How it showed.** Of 500 purchases that went into a frozen node at once, a few were hedged. The rest waited 1.5 s.

**Cause.** The budget of hedges follows the client's usual rate, which a burst exceeds.

**Fix.** A send that is not accepted moves on for free, if its node has accepted nothing for as long as an acceptance may take, and no node has lately said to come back later.

**Cost.** A lane that holds a flood without a word looks the same, so its queued sends go to a second lane until the first refusal.
In two simulated runs of `peak/links-shrink.json`, 123,271 and 120,872 purchases were sent twice, against 122,033 and 122,087 before. `rush.json` and `busiest-freezes.json` ran just as before.

**Test.** `TestABurstIntoAFrozenNodeIsAllHedged`, and its like in the SDK.
