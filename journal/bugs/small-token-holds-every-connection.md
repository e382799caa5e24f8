# A token for two connections held them all

> Area: strangers.

**Found by** an independent test of the clients: `clients/small-token-holds-every-connection`.

**How it showed.** A customer made one call on each of 1,600 HTTP connections and kept them alive. Other holders were kept out.

**Cause.** A token was charged for a request, but protected its connection for good.

**Fix.** An idle connection counts against its address again.

**Cost.** A full node may close the idle connections of a proxy whose clients have tokens.

**Test.** `TestATokenDoesNotProtectIdleConnections`.
