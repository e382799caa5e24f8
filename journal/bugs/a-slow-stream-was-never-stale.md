# A slow stream was never marked stale

**Found by** an independent test of the clients.

**How it showed.** Over a thin link, events kept coming and grew ever older, and the till seemed online.

**Cause.** The node marks an event when it sends it. The client compared its progress only with other nodes, and forgot the result at each move.

**Fix.** Whenever waiting for events has cost a second more than the chain took to make them, the client asks its own node how far that is. If it is 20 partial blocks ahead, events are stale until they get there.
Comparing an event's slot with a clock was rejected: clocks drift, and the chain's time can jump. The cost is one status call after each pause of a second.

**Test.** `TestAStreamThatFallsBehindIsMarkedStale`, and its like in `sdk/typescript/test/follow.test.ts`.
