# A stranger behind a proxy was sent a read node's token

> Area: strangers.

**Found by** an independent test that followed up the threat model: `leads-clients/known-stranger-gets-a-read-nodes-token`.

**How it showed.** Strangers filled a validator's places through a proxy, and advertised a port of their own. A new read node was referred there, and showed its token, which opened the validator's closed API.

**Cause.** A read node showed its token to every address that it dialled. By default that is any private address that gossip names, and whoever comes through a proxy seems to be private.

**Fix.** The token goes only to hosts that the operator named: the seeds, and the networks of `--trusted-networks` if that is set. One HTTP client decides this for links, subflows and questions alike.

**Cost.** Read nodes that need tokens of each other must set `--trusted-networks`, as the files in `deploy/` do. Without it they follow only their seeds, and their log says why.

**Test.** `TestTheTokenGoesOnlyToHostsThatTheOperatorNamed` in `internal/node/relay`.
