# A faulty path left UDP for a TCP connection that was worse

> Area: halts.

**Found by** an independent test of the fixes to the transport (`history/mtu-black-hole-now-halts-a-quiet-chain` and `history/tcp-stall-on-a-small-mtu-drops-accepted`).

**How it showed.** Behind a tunnel that drops large packets of both kinds, a chain with small sub-blocks stood for 4 to 6 s and dropped payments. It had run before [the probes](small-mtu-now-halts-chain.md).

**Cause.** A lost probe moved all sub-blocks to TCP, although they were small enough to pass as datagrams, and TCP's segments were not.

**Fix.** On a faulty path sub-blocks take both ways.

**Cost.** Up to twice the bytes on such a path.

**Test.** `TestEachClassTakesItsRoute`.
