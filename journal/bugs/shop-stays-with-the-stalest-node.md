# Among stale nodes, a subscriber stayed with the one that was furthest behind

> Area: clients.

**Found by** an independent test of the system's limits: `limits/shop-stays-with-the-stalest-node`.

**How it showed.** A shop's first read node was overloaded, and its second half a second late, so both were stale. The shop fell up to 8 s behind at the first.

**Cause.** A subscriber leaves stale nodes for one lap, which ends at its first node. After that only a current node could draw it away.

**Fix.** A stale node is left for a standby that is ten partial blocks ahead, whatever that calls itself. The standby already moves from one stale node to the next, so this asks nothing new.
Going by the answers to a look would have missed a node whose lag is steady, since only lost time causes a look. The Java till has no subscriptions.

**Cost.** While all nodes are stale, a subscriber whose own loop is slow may move too, at intervals that double up to 32 s.

**Test.** The two cases among stale nodes in [`histories.txt`](../../internal/lab/retrytest/histories.txt), which the Go client and the SDK play.
