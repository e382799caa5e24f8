# Many addresses crowd out a proxy that has no token

> Area: strangers.

**Still open for a proxy at a public address.**

**Found by** an independent test of the limits on connections: `clients/known-strangers-crowd-out-a-proxy`.

**How it shows.** Sixteen addresses fill a node. A proxy is left with one address's share, however many clients it serves.

**Cause.** The proxy is one address with many connections, and so is each stranger. Sparing the largest would let one stranger shut everybody out, so only the operator can say which is the proxy.

**Fix.** Nobody on the internet can call from a loopback or private address, and that is where a proxy usually is. Such sources are together sure of half of the connections against the crowds outside.

**Cost.** Strangers who come through that proxy can hold that half too. Among private addresses the shares stay equal.

**Why no setting helps the rest yet.** `trusted-networks` names the hosts of the tree. Whoever calls from there may name addresses for nodes to dial, and be shown their token, so a proxy that strangers can use must stay outside it.
By default it also holds every private address. `relay-to` is about followers too, and nothing else names addresses. A token is the way to name a proxy: its requests and WebSockets are then never closed to make room.

**Test.** `TestAProxyInsideIsSureOfHalfWheneverItComes`. `TestKnownIssueStrangersCrowdOutAProxyWithoutAToken` is expected to fail.

**What was open at commit 55fcbc4c.** A full node shares its connections equally among addresses, so strangers can crowd out a proxy that calls from a public address. Give the proxy a private one, or a token. Shown by `TestKnownIssueStrangersCrowdOutAProxyWithoutAToken`.
