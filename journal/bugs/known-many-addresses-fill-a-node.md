# Many addresses with a few connections each fill a node

> Area: strangers.

**Still open for addresses in many subnets.**

**Found by** a review of the limits on connections.

**How it showed.** 1,250 addresses with 32 connections each take the default 40,000, and nobody else gets in. One IPv6 /48 has 65,536 sources.

**Cause.** A full node closed active connections only of an address with more than 32.

**Fix.** If there is no such address, it closes the newest connection of the largest IPv4 /24 or IPv6 /48 that has more than 32.

**Cost.** On a full node, small callers in the busiest subnet can lose connections.

**What remains.** 1,250 subnets can still fill a node. Sparing nobody would let newcomers in, but would also let those subnets cut off the tills that are already connected.

**Test.** `TestOneSubnetsAddressesCannotFillAServer`. `TestKnownIssueManyAddressesWithAFewConnectionsEachFillANode` is expected to fail.

**What was open at commit 55fcbc4c.** Addresses in over a thousand subnets, with a few connections each, can fill a node. Shown by `TestKnownIssueManyAddressesWithAFewConnectionsEachFillANode`.
