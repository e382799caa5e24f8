# A read node 800 ms from its only seed never linked to it

> Area: halts.

**Found by** an independent test of the clients: `clients/far-read-node-never-links`.

**How it showed.** With no fault, the node stayed at seq 0 with `no upstream`, although it should follow up to a round trip of about a second.

**Cause.** Every dial got 1.5 s until its first echo. TCP, TLS, the upgrade and the ping take a round trip each.

**Fix.** A node without an upstream, or one that has long been stale, gives a seed 3 s after one failed dial, and 5 s after more.

**Cost.** After a path to a seed has dropped everything for a while, the node may wait up to about 2 s longer for TCP to try again. Addresses from gossip still get 1.5 s.

**Test.** `TestASeedThatIsASecondAwayIsLinked` in `internal/protocol/tree`.
