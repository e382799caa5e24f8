# An MTU black hole for both TCP and UDP stalled the chain

**Found by** an independent check of clients' histories: `history/mtu-black-hole-for-both-drops-accepted`.

**How it showed.** The links between five validators lost all packets of over 1,280 bytes, with no ICMP. In 15 s, 1,191 of 6,504 accepted payments were dropped, and 13,298 sends refused. In other runs nothing was final for 7 s.

**Cause.** A path that loses large datagrams [takes TCP](small-mtu-now-halts-chain.md). But TCP's segments were larger still, and by default Linux learns a path's MTU only from ICMP.

**Fix.** A node that dials sets `TCP_MAXSEG` to 1,140, which binds both ends. That covers read nodes too. In three runs of the script nothing was then dropped, late or refused.

**Cost.** By our reckoning TCP sends 28% more packets, and 1% more bytes, than with an MTU of 1,500. The processors' share was not measured. Datagrams and loopback are unchanged, and no message has changed.

**Still open** below 1,200 bytes, which is less than IPv6 allows: `history/known-mtu-below-1200-drops-accepted` is expected to fail. Smaller segments would cost every network more.
Datagrams that shrink on a faulty path could cure it, and have not been tried. A connection that an older build has dialled, or that a proxy ends, is not limited.

**Test.** `TestBothEndsOfAConnectionSendSmallSegments` in `internal/transport`.
