# One client took all the accounts that a node would follow

> Area: strangers.

**Found by** an independent test of hostile input: `input/one-client-takes-all-followed-accounts`.

**How it showed.** With 2,000 shares on eight connections, no shop could subscribe at that node.

**Cause.** Subscriptions and accounts had one budget each, for the whole node.

**Fix.** As with waits, the last quarter of both is kept for connections that hold little: at most 8 subscriptions and 100 accounts. The 200 connections that `deploy/reader.toml` allows an address cannot fill it. Ethereum's `newHeads` keeps its last quarter in the same way.

**Cost.** Gateways get three quarters of the limits: by default 37,500 subscriptions and 750,000 accounts.

**Test.** `TestOneClientCannotTakeAllSubscriptionsOrAccounts` in `internal/node/stream`, and `TestOneClientCannotTakeEverySubscriptionToNewHeads` in `internal/node/rpc`.
