# An MTU black hole for both TCP and UDP stalled the chain

> Area: halts.

**Found by** an independent check of clients' histories: `history/mtu-black-hole-for-both-drops-accepted`.

**How it showed.** The links between five validators lost all packets of over 1,280 bytes, with no ICMP. In 15 s, 1,191 of 6,504 accepted payments were dropped, and 13,298 sends refused. In other runs nothing was final for 7 s.

**Cause.** A path that loses large datagrams [takes TCP](small-mtu-now-halts-chain.md). But TCP's segments were larger still, and by default Linux learns a path's MTU only from ICMP.

**Fix.** A node that dials sets `TCP_MAXSEG` to 1,140, which binds both ends. That covers read nodes too. In three runs of the script nothing was then dropped, late or refused.

**Cost.** By our reckoning TCP sends 28% more packets, and 1% more bytes, than with an MTU of 1,500. The processors' share was not measured. Datagrams and loopback are unchanged, and no message has changed.

**Below 1,200 bytes** the stall lasted as long as the fault, since each new connection's handshake was lost too. Smaller segments everywhere would cost every network more.
So a validator dials with packets of 576 bytes only while its datagrams show the path to be faulty. That connection sends twice the packets, [until an ordinary one gets through](a-pause-left-links-with-small-packets.md).
An independent test found that a new process, which has no datagrams yet, still never connected. It now tries small packets after a handshake has stalled.
With a limit of 1,000 bytes for 8 s at 300 payments a second, in one run each, drops fell from 144 to 46, refusals from 1,694 to 412, and the slowest verdict from 2.8 to 1.7 s.

**Still open:** the first second and a half, until the stalled connections are given up. A connection that an older build has dialled, or that a proxy ends, is not limited. Nor does one shrink if only the other end's packets are lost.

**Test.** `TestBothEndsOfAConnectionSendSmallSegments`, `TestAValidatorThatStartsOnANarrowPathConnects` and `TestOnlyAPathThatLosesLargeDatagramsIsDialledWithSmallSegments`.
