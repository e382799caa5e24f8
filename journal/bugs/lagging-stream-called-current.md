# A stream that ran 20 s behind its node was not marked stale

> Area: answers.

**Found by** an independent test of read nodes: `readers/lagging-stream-called-current`.

**How it showed.** After a pause, a node with 20,000 subscriptions was current in 0.4 s, and for 14 s more sent old events without `stale`. New subscriptions heard nothing meanwhile.

**Cause.** An event carried the health of the replica's head, however far the hub was behind that. And a new subscription waited, without a timer, for the hub to rest.

**Fix.** A live event is stale if its cursor is over five partial blocks behind the node. A new subscription goes on by itself while the hub is behind. In a backlog nothing says "current": a stream that was stale stays so until it is near the head, and a quiet one breaks its silence with an event instead of a heartbeat.

**Cost.** None. The hub is no faster, so a node with more subscribers than it can serve now says so, and they move.

**Test.** `TestAStreamThatIsBehindItsCurrentNodeSaysSo` and the three tests after it in `internal/node/stream`.
