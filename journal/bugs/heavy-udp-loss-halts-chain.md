# Losing most datagrams stopped the chain, although TCP was perfect

**Found by** an independent test of hostile input (`input/heavy-udp-loss-halts-chain`).

**How it showed.** With 80% of datagrams lost, 8 of 20 blocks became final. With all of them lost, every one did.

**Cause.** One packet a second was enough for a path to count as working, and heartbeats and votes then went by datagram alone.

**Fix.** The [probes that find a small MTU](small-mtu-now-halts-chain.md) find random loss too, though [not a limit on the rate](rationed-udp-still-halts-chain.md). The measured loss was not used, because it is also high just after a partition, when TCP is the slower way.

**Cost.** None beyond the probes'. It takes three lost probes to find the fault, and their acknowledgements are being lost too, so its first seconds are still slow.

**With 40 validators it is not shown to be cured.** With `VALIDATORS=40` the script got its network started in one of three tries, on a machine whose host withheld processors. No block then became final.
Its control did not start either, so the cause may be the one process that carries all the links. It is [a known issue](../../docs/known-issues.md#halts) until that is settled.

**Test.** `TestAPathThatLosesLargeOrMostDatagramsTakesTCPUntilItIsMended`.
