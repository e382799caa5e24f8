# Many small strangers still shut out a proxy that had a token

> Area: strangers.

**Found by** an independent test of [an earlier fix](strangers-shut-out-a-proxy-with-a-token.md): `clients/small-strangers-still-shut-out-a-proxy`.

**How it showed.** 55 addresses filled a closed node with 32 bare connections each. A proxy with a token and 40 idle connections could open no more.

**Cause.** Only the proxy was a crowd, so it could replace only its own strangers, and it had none.

**Fix.** Such a crowd replaces its own oldest idle connection. Once it is down to 32 of those, it replaces the node's oldest stranger.

**Cost.** At a full node the proxy loses some idle connections.

**Test.** `TestCrowdsOfStrangersDoNotShutOutAProxyWithAToken` in `internal/node/rpc`.
