# Two addresses held every connection

> Area: strangers.

**Found by** a review of the limits on one address, which left it open: `clients/known-two-addresses-hold-every-connection`.

**How it showed.** Two addresses opened WebSockets until they were refused. A third could not connect to pay.

**Cause.** An address could have a fixed three quarters of the connections, and kept them.

**Fix.** A full node makes room by closing the newest connection of the address that has most, if that has over 32, and at least two more than the newcomer's. Connections that have shown a token are neither counted nor closed.

**Cost.** On a full node, a proxy without tokens loses connections to newcomers, without a last word. The clients reconnect.

**What remains.** 500 addresses can hold the default 16,000 connections, and so can tokens whose own limits add up to that.

**Test.** `TestAFullLobbyTakesFromItsLargestCrowd` in internal/node/rpc.
