# The messages of an endpoint's backlog waited for a minute

> Area: index.

**Found by** an independent test of the fixes to the index (`clients/restored-endpoints-wait-a-minute`).

**How it showed.** 150 of 200 restored endpoints, and 6 of 200 new ones, got their first webhook 60 s late.

**Cause.** A courier was woken only when a payment reached its level. Those in [a backlog](restored-endpoints-get-nothing.md) had reached it before.

**Fix.** A new message whose payment has reached the level wakes its courier.

**Cost.** None.

**Test.** `TestAMessageFromABacklogIsSentAtOnce`.
