# Losing half of the datagrams was worse than losing all

> Area: load.

**Found by** an independent test of the core under faults (`history/half-lost-datagrams-refuse-payments`).

**How it showed.** With 50 or 60% of datagrams lost and perfect TCP, 12 to 34% of payments were refused at a light load.

**Cause.** A lost probe counted as much against a path as a delivered one counted for it. At that loss the path kept passing, and its sub-blocks left TCP again.

**Fix.** That of [the limit on the rate of UDP](rationed-udp-still-halts-chain.md): heavy loss of any packets keeps a path faulty.

**Cost.** As there.

**Test.** `TestAPathThatLosesManyDatagramsTakesTCPThoughItsProbesPass`.
