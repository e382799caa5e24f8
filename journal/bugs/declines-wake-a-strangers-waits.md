# A stranger's waits and declines delayed other tills

> Area: strangers.

**Found by** an independent test of the clients.

**How it showed.** One address opened 9,000 waits a second on its own link, and had that declined ten times a second. Another address's till heard of its sales over 3.5 s late, and the node took 1.9 GiB.

**Cause.** Each decline woke every wait on its request, also those that had not asked for declines. Each woken wait got a goroutine of its own, whatever its source.

**Fix.** A search passes over declines unless it was asked for them. A source's woken waits share a few goroutines, connection by connection, which also bounds what a payment, an expiry or a stale spell can set off.

**Cost.** One source's woken waits get at most half of the processors. That is on the path of a gateway's tills.

**Test.** `TestADeclineWakesOnlyTheWaitsThatAskedForDeclines` and `TestWorkersStayFewAndServeKeysInTurn`.
