# Two addresses could keep an index from answering anybody

> Area: strangers.

**Found by** the project's threat model, which said that queries have no limit.

**How it showed.** Five addresses kept six slow queries each in progress. A till's questions waited for a connection until they timed out.

**Cause.** One caller could hold six of the eight connections for ten seconds, so two could hold all.

**Fix.** Only five connections serve queries of any length. When those are taken, a caller gets one of the other three, in turn, for half a second. A query that needs longer is ended, and waits for one of the five.
A rate of calls would not have helped, since these callers make under one a second. It would also have throttled everybody behind a proxy.

**Limit.** Sixty addresses can still delay a brief query by its whole ten seconds, and a few can crowd out long ones.

**Cost.** Five long queries run at once, where eight did. On a busy index, a long one loses half a second.

**Test.** `TestAFewAddressesWithSlowQueriesSilenceNoTill`. `TestAFloodFromManyAddressesLeavesNothingBehind` counts what a flood leaves in memory.
