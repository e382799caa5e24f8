# A limit on the rate of UDP stopped the chain, although TCP was perfect

> Area: halts.

**Found by** an independent test of the fixes to the transport (`history/rationed-udp-still-halts-chain`).

**How it showed.** With 40 datagrams a second allowed between any two validators, nothing became final for over two seconds. With none allowed, the chain ran.

**Cause.** Only its probes could show a path to be faulty. A probe leaves ahead of the other packets, so it got the token, and they were lost.

**Fix.** A path is also faulty while its acknowledgements show heavy loss that is no outage and has no queue behind it: 7 of the last 32 packets, in three runs or more.

**Cost.** A path that loses over about a tenth of its packets sends its messages both ways at times, which is up to twice the bytes.

**Test.** `TestAPathThatLosesManyDatagramsTakesTCPThoughItsProbesPass`.
