# A subscriber stayed with a node whose link was too slow

> Area: clients.

**Found by** an independent test of the clients: `clients/subscriber-stays-behind-a-congested-node`.

**How it showed.** The way to its first node was congested, and the second was well. The subscriber fell ever further behind, and was not told.

**Cause.** [The fix for large events](follow-hops-for-ever-at-a-large-event.md) put off asking other nodes for as long as bytes arrived. On a saturated link that is always.

**Fix.** Arriving bytes protect one event, and not the visit. The subscriber goes on asking, and moves when that event has ended. It then rests from such moves for a time that doubles, because its own link may be the thin part.
If slow events put it 20 partial blocks behind another node, its loop gets a stale heartbeat.

**Cost.** On a link that is too thin for any node, it reconnects now and then to no gain.

**Test.** The three cases on slow events in [`histories.txt`](../../internal/lab/retrytest/histories.txt).
