# After a failover from a hung PostgreSQL primary, the index stood still for over a minute

> Area: index.

**Found** by an independent test of the index's books. The primary's processes were stopped while its host still acknowledged packets. The first payment was stored 70 s after the standby's promotion.

**Cause.** Only new connections raced the servers. Each old one had to use up a caller's whole patience.

**Fix.** Each connection notes when its server started. One that reaches another server closes all that lead to the earlier one, busy or idle. A ping that takes over a second makes a new connection to find out.

**Cost.** A ping each second, and one more query for each new connection.

**Test.** `TestACallThatWaitsForAHungServerEndsOnceAnotherHasTakenOver`.
