# Losing most datagrams stopped the chain, although TCP was perfect

> Area: halts.

**Found by** an independent test of hostile input (`input/heavy-udp-loss-halts-chain`).

**How it showed.** With 80% of datagrams lost, 8 of 20 blocks became final. With all of them lost, every one did.

**Cause.** One packet a second was enough for a path to count as working, and heartbeats and votes then went by datagram alone.

**Fix.** The [probes that find a small MTU](small-mtu-now-halts-chain.md) find random loss too, though [not a limit on the rate](rationed-udp-still-halts-chain.md). The measured loss was not used, because it is also high just after a partition, when TCP is the slower way.

**Cost.** None beyond the probes'. It takes three lost probes to find the fault, and their acknowledgements are being lost too, so its first seconds are still slow.

**With 40 validators only the simulator shows the cure.** With `VALIDATORS=40` the script got its network started in one of three tries, on a machine whose host withheld processors. No block then became final.
Its control did not start either, so the cause may be the one process that carries all the links.
The simulator runs the same probes and the same choice of path. There 40 validators broke no promise in three runs in which the loss began under load, nor in one that had it from the start.
The longest gap between final blocks was 745 ms. The p99 of 'paid' was up to 965 ms in the first second, and under 230 ms from the next on.

**Test.** `TestAPathThatLosesLargeOrMostDatagramsTakesTCPUntilItIsMended`, and `TestFortyValidatorsGoOnWhenFourFifthsOfTheDatagramsAreLost`.
