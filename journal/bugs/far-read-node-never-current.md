# A read node 300 ms from its upstream answered nothing

> Area: halts.

**Found by** an independent test of the clients: `clients/far-read-node-never-current`.

**How it showed.** With a round trip of 300 ms the node was never current, and so refused every call as `behind`.

**Cause.** Word from the upstream must be taken to be a whole round trip old. A stale node accepted only word that was at most 300 ms old, although 420 ms keeps a node current. And a node answered nothing until it had once been current.

**Fix.** Word that has not run out for a second also ends staleness. A node that would be current but for its distance counts as caught up, and answers with `stale`. The 420 ms are unchanged.

**Cost.** Beyond a round trip of about 315 ms a node is still never current. No fix can change that, short of trusting that a path is symmetric, or comparing clocks. Just below it, jitter makes a node stale for a second at a time.

**Test.** `TestAFarNodeIsCurrentIfItCanKnowAndKeepsUpEitherWay` in `internal/protocol/tree`.
