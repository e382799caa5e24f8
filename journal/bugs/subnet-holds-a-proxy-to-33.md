# A subnet of small callers held a private proxy to 33 connections

> Area: strangers.

**Found by** an independent test of the API's limits.

**How it showed.** Forty addresses of one /24 filled a node's 1,000 places, with 25 connections each. A proxy on the loopback then got 33, where it is promised half.

**Cause.** A crowded subnet gave way only to a newcomer with 32 connections or fewer.

**Fix.** It also gives way to a loopback or private address, while those together have under half.

**Cost.** At a full node, each such connection takes one pass over the crowded subnets. Nothing changes for a payment.

**Test.** `TestAProxyInsideIsSureOfHalfAfterASubnetOfSmallCallers` in `internal/limit`.
