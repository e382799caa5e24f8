# A name's frozen first address won every race

> Area: clients.

**Found by** an independent test of the rule that nothing waits for the first of several servers.

**How it showed.** A name had two addresses, each with a proxy, and the first proxy was paused. In 75 s no webhook came, no subscriber or index reconnected, a new read node never became current, and every command failed. With that address dark, all went on.

**Cause.** `internal/dial` raced only TCP's handshake, which a frozen server's kernel completes. The winner was then remembered. Node does the same.

**Fix.** If a new connection to one of several addresses brings no byte within a second, or before it is closed, the next one begins at the following address. The SDK moves on when a WebSocket does not open.
Subscribers and commands then went on after 2 to 6 s, and the webhook after 18.

That left a program's first connection at the frozen address. So after that second, a Go program also says its opening to the other addresses, and the connection moves to the first that answers. That covers TLS's hello, and a plain `GET` or `HEAD`.
An independent test then showed that an address which hangs up, as a proxy does whose node is down, failed every command. That now counts as a silence, without the wait.

**Not chosen.** Taking the addresses in turn needs no wrapper, but sends half of all new connections to the frozen server. A plain upgrade to a WebSocket is not repeated: it may carry a payment, and the second node's refusal would then not be sure. The libraries dial again after one silence.

**Cost.** Without TLS, a slow first question on a connection reaches each of a name's addresses.

**What remains.** A plain `POST` cannot be repeated, so the first webhook to such a name waits out its 15 s. The SDK reaches an index through `fetch`, which chooses its own address. Shown by `TestKnownIssueAFirstPostWithoutTLSWaitsForAFrozenAddress`.

**Tests.** `trial_test.go` in internal/dial, and the SDK's `lookup.test.ts`.
