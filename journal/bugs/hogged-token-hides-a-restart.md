# A hogged token hid a restart

> Area: clients.

**Found by** the work on [an earlier fix](spent-token-hides-a-restart.md): `clients/hogged-token-hides-a-restart`.

**How it showed.** A forced restart removed validators that ran on unaware. A till listed one of those, and a node of the restarted chain, where another till took all of their token's rate. It called money final that the chosen chain never had.

**Cause.** A client needs three calls to learn of a restart: `kestrel_network`, `kestrel_status` and `kestrel_epochs`. Each had to win against the other till, and within 4 s, since a node that always refuses must not stop a client.

**Fix.** If a node's latest restart was forced, it serves those calls from [a reserve](../../docs/api.md#limits) when they are over the rate. Each WebSocket has a small share for each method, which no other connection can use.
A new connection has a new share, so a source's shares together are bounded too. HTTP has none, since neither client uses it. The clients have not changed, but a subscriber now [returns to a node that is still too busy for it](reserve-lures-a-subscriber-to-a-busy-node.md).

**Cost.** No format changed. After a forced restart, a source can get up to 5,000 calls' worth a second beyond its rate, of those methods alone and without their options that read history. That is 1% of the default rate, but far more than a modest token's.

**What remains.** A client still believes the removed validators if others hold all of its token's connections, or take both its rate and the whole reserve, which needs 30 to 90 new connections a second, or 200 that keep asking for proofs.
A source that wastes over 1,000 calls a second also has a connection held back for up to 2 s after a refusal, which can outlast a round. Any bound on a token's cost can be used up by those who hold the token.
There is no reserve once an ordinary restart has followed: a node would then show that restart, while the nodes whose locks disprove it refuse to show those.

**Test.** `TestAHoggedRateDoesNotHideAForcedRestart` and `TestKnownIssueHoggedConnectionsHideARestart` in `client/canvass_test.go`, and `internal/node/rpc/reserve_test.go` for the bounds.
