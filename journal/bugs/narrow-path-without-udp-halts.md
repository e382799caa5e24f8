# A narrow path without UDP halted the chain

> Area: halts.

**Found by** an independent test of the fixes to the transport.

**How it showed.** UDP was blocked, and the links lost packets over 1,150 bytes. All validators were in touch, but nothing was locked.

**Cause.** Only the live link tried small segments after a stalled handshake. The bulk link waited for the datagrams to show the fault.

**Fix.** Both links try them.

**Cost.** After a peer's pause, the bulk link too may have small segments, until it is dialled again with ordinary ones.

**Test.** `TestBothLinksConnectOnANarrowPathWithoutUDP`.
