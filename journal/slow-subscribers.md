# Telling a slow subscriber that its events are old

> Area: clients. The node marks events that wait to leave its host, and the libraries mark all that are two seconds old.

**The problem.** A loop that spent 250 ms on each partial block fell 120 behind in 20 s, and no event had `stale`. That held for `Follow` and for a bare WebSocket.
The node judged an event when it queued it, by its own head. The libraries' `Pace` counted only the time spent waiting for events, and not the loop's own.

**At the node.** An event that has left cannot be marked, so the aim is to notice early.

| option | why, or why not |
|---|---|
| The age of the outbox alone | The kernel's send buffer lies behind it, and can hide megabytes. Not built. |
| A ping behind the events | It sees through proxies and the client's kernel. But it costs a write and a read for each subscriber, twice a second, and takes a long round trip for slowness. Added later, for callers without a library: see below. |
| Bytes that are not acknowledged (`SIOCOUTQ`) | It also takes a long round trip for slowness. Not built. |
| **The outbox, and bytes that the kernel has not sent (`SIOCOUTQNSD`)** | Chosen. It costs one system call for each connection, at most twice a second, and the path of a message reads no clock. |

The mark goes in front of the shared body, as `skipped` does, so nothing is encoded twice. The client's receive buffer and any proxy stay hidden from the node.
A subscription with few receipts takes long to fill those, so the libraries do not rely on the node.

**In the libraries.** `Pace` keeps one point, "the chain had got to this seq at this time", and counts on from there. An event's age is then its distance from that line, whatever delayed it.
The first point is the answer to `kestrel_subscribe`, so a backlog is marked too: a receipt there may have been revoked long ago, just as behind a slow loop.
The index must still tell a stale node from an old event, or it would hold its webhooks until it had caught up. `Event.Late` says which.

**Measured,** once, with that loop at 300 payments a second, on a shared machine: the oldest unmarked event was 33 partial blocks behind for the bare WebSocket.
Through `kestrel watch`, and so with a pipe behind `Follow`, it was 22. On the virtual clock `Follow` lets none through beyond 20.
Three more runs gave 52, 34 and 26 for the bare WebSocket, and the first missed the aim of 50: the figure is that of the client's receive buffer, which its kernel grows.
Slow loops in both libraries, quiet and not, over TLS and three nodes, across a pause and a halt, got no unmarked partial block older than 2.1 s.

**The ping after all,** for callers without a library. It may take half a second more than the quickest answer, so a long route is no slowness, and it counts only while the node is reading.
A client that has never answered one would be stale for good, which would break programs that work today. It gets a fifth of the kernel's limit instead, and its buffer stays hidden.
In three runs of each, side by side on a busy machine, the oldest unmarked event was 35, 31 and 29 partial blocks behind with answers, and 25, 25 and 21 without. Only the first kind is bounded whatever the traffic.

**Pings.** The WebSocket library answers a ping while it reads, and allows 5 s for that write. So a ping ended a subscription whose client read nothing for longer.
Pongs now go through the outbox. The library cannot send one on request, so `pong.go` encodes the frame.
That first wrote a client's pong beneath TLS, so a node's ping ended an idle Go client's connection. No test had pinged a client over TLS. The ping above found it, before any release.

## What was open at commit 55fcbc4c

A subscriber that has no library, and answers no pings or leaves them to a browser, gets old events without `stale` while they wait in its own buffers: for some seconds behind a slow loop at 300 payments a second, and longer with fewer. Compare their `seq` with the node's, as the libraries do. Shown by `TestKnownIssueBytesThatWaitAtAnEndThatAnswersNoPingsAreNotLate`.
