# Strangers shut out a proxy that had a token

> Area: strangers.

**Found by** an independent test of [an earlier fix](two-addresses-evict-every-handshake.md), which had caused it: `clients/strangers-shut-out-a-proxy-with-a-token`.

**How it showed.** Sixteen addresses filled a closed node with bare connections. A proxy with a token and 40 idle connections could open no more.

**Cause.** The idle connections made the proxy a crowd, which could replace only its own strangers. And its share was judged by all its connections, also those that the token paid for.

**Fix.** Only the connections that no token pays for are compared. Failing that, any newcomer may replace a stranger of the address that has most, if that has over 32.

**Cost.** At a full node, an address with over 32 handshakes at once can lose them to a larger one.

**Test.** `TestCrowdsOfStrangersDoNotShutOutAProxyWithAToken` in `internal/node/rpc`.
