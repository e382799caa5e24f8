# A slow stream was never marked stale

> Area: answers.

**Found by** an independent test of the clients.

**How it showed.** Over a thin link, events kept coming and grew ever older, and the till seemed online.

**Cause.** The node marks an event when it sends it. The client compared its progress only with other nodes, and forgot the result at each move.

**Fix.** The client estimates the latest event's age: the time that it has waited for events, less what the chain takes to make them. From two seconds, events are stale.
From one second it asks the node each second how far that is, and takes the gap and the answer's own delay for the age. That clears the estimate after a halt.

The first fix went by the gap alone, and ended the staleness once the events had closed it. An independent test showed that a queue which also holds the answers hides the gap, and that the chain goes on while a link catches up.
The second counted no progress from a quiet subscription's heartbeats until its first receipt, so an idle till seemed offline. Another independent test found that.
Comparing an event's slot with a clock was rejected: clocks drift, and the chain's time can jump.

**Cost.** One status call a second while a stream is behind. After a halt, events stay stale for one more round trip.

**Test.** `TestAQuietShopIsCurrentBeforeItsFirstSale`, `TestAStreamThatFallsBehindIsMarkedStale` and `TestEventsAreStaleForAsLongAsAQueueAgesThem`, and their like in the SDK.
