# A read node striped against its own congestion, and fell behind for good

> Area: halts.

**Found by** an independent test of the read nodes: `readers/striping-chokes-a-thin-link`.

**How it showed.** After a pause of 10 s, a node with 620 kbit/s for a stream of 375 never became current again.

**Cause.** Catching up filled the link, and its queue dropped packets. The node took that for a lossy link and opened subflows, whose parity no longer fitted.

**Fix.** Loss looks the same on both kinds of link, so the node goes by the outcome. It overlooks losses for the first minute of a snapshot, or of history that gains on the chain.
If a striped stream is behind and gains nothing for 4 s, it ends the link and does without
subflows for ten minutes, or until one connection is stuck in the same way.

**Cost.** Speed: on a link that really is lossy, a node catches up over one connection for up to a minute. A node that can keep up in neither way replaces its link every ten seconds or so. Races between several seeds on a thin link are unchanged.

**Test.** `TestAReaderGivesUpStripingWhereTheLinkHasNoRoomForParity`, `TestLossesWhileCatchingUpCountOnlyAfterAMinute` and `TestAStreamIsStuckOnlyIfItStaysBehindAndGainsNothing` in `internal/node/relay`.
