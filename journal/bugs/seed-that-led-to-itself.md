# A read node gave up its seed for an hour, if one dial led to itself

> Area: halts.

**Found by** an independent test of the read nodes: `readers/seed-that-led-to-itself`.

**How it showed.** Behind a balancer that also served the new node, it dialled its only seed once and then stayed without an upstream.

**Cause.** The node took an address for one node for good.

**Fix.** A seed that has led to the node is still shunned while the node is well, but is tried every 0.8 s while it has no upstream or has been stale for 10 s.

**Cost.** A needy node whose seed really is itself dials that about once a second.

**Test.** `TestASeedThatLedToTheNodeItselfIsTriedAgain` in `internal/protocol/tree`.
