# A pause left a validator's links with small packets

> Area: load.

**Found by** our own review of [the cure for narrow paths](mtu-black-hole-for-both-drops-accepted.md), which had caused it.

**How it showed.** After a validator had been paused for over 3 s, TCP links to it could have packets of 576 bytes for the rest of their lives.

**Cause.** A paused process's kernel accepts a connection, and the handshake then stalls, just as on a narrow path. So every second dial had small segments, and the pause could end during one.
A path that really had been narrow, and was mended, kept them too.

**Fix.** A connection with small segments is only a stand-in. Unless datagrams show that large packets are still lost, its dialler tries an ordinary one after a second, and then ever less often, down to once a minute.
The first that gets through replaces it, as after a change of key. A replaced connection stays open for 1.5 s, so that the other end does not take its closing for a death.

**Cost.** One more handshake for each such link. What was on its way in the old connection may be lost, as in any reconnection. No message has changed.

**Test.** `TestALinkToAValidatorThatWasPausedDoesNotKeepSmallSegments` in internal/transport/peer.
