# One caller who kept hanging up filled both hubs' room for waits

> Area: strangers.

**Found** by an independent test of sliced nodes. A caller opened 220 waits of 30 s a second, and dropped its connection every 2 s. Then 7 or 8 of 20 tills learned of their payment up to 4 s late.

**Cause.** The node freed a caller's place when it hung up. The parent is not told, since the connection is shared, and held the wait until its timeout.

**Cure.** A question keeps its place until the parent has answered. So a parent that leaves questions unanswered is also found out when callers have less patience than the node.

**Cost.** An abandoned wait holds a goroutine and a place for up to 30 s.

`TestACallerThatHangsUpGetsNoMoreOfAHubsRoom` failed before.
