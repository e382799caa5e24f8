# The proofs of a crowd's expiries kept the chain overloaded

> Area: clients.

**Found by** an independent test of the system's limits: `limits/proofs-of-expiry-prolong-an-overload` and `limits/expired-crowd-collapses-goodput-after-a-halt`.

**How it showed.** Ten seconds after a rush or a long halt, a chain that was well within its capacity still lost new purchases of the Go client, after a halt up to 47%.

**Cause.** Each expired purchase cost a node a look-up on its disk, and a proof of 300 µs on a goroutine of its own. The client checked each proof's signatures again, and its purchases without room all polled for it.

**Fix.** The calls about one second wait and work together, and its set also answers the look-ups. The client verifies their anchor once, and its purchases wait in line. [The design's entry](../cost-of-a-proof.md) has the figures.

**Cost.** A node keeps up to about 32 MB of fingerprints and 40 MB of receipts, beside the latest second and partial block that a proof needed.

**Test.** `TestACrowdWaitsForOneRootTogether` in `internal/node/rpc`.
