# A name's frozen first address won every race

> Area: clients.

**Found by** an independent test of the rule that nothing waits for the first of several servers.

**How it showed.** A name had two addresses, each with a proxy, and the first proxy was paused. In 75 s no webhook came, no subscriber or index reconnected, a new read node never became current, and every command failed. With that address dark, all went on.

**Cause.** `internal/dial` raced only TCP's handshake, which a frozen server's kernel completes. The winner was then remembered. Node does the same.

**Fix.** If a new connection to one of several addresses brings no byte within a second, or before it is closed, the next one begins at the following address. The SDK moves on when a WebSocket does not open.
Subscribers and commands then went on after 2 to 6 s, and the webhook after 18.

A command that asks an index, and an empty archive that lists its bucket, exit after one failure. So they give a TLS handshake only 5 and 15 s, and then dial again.

**Not chosen.** Taking the addresses in turn needs no wrapper, but sends half of all new connections to the frozen server. Repeating a slow query at the next address would double the load on an index that is merely busy.

**What remains.** The call that meets the frozen server still waits out its timeout: 15 s for a webhook, and a minute for a bucket. Without TLS there is no handshake to time, so those two programs still fail. The SDK reaches an index through `fetch`, which chooses its own address.

**Tests.** `trial_test.go` in internal/dial, and the SDK's `lookup.test.ts`.

**What was open at commit 55fcbc4c.** If a name's first address takes connections and says nothing, a program's first call to it times out. Without TLS, a command that asks an index then fails every time, and an empty archive with a bucket does not start. The SDK's calls to an index may keep failing. Name another address. Shown by `TestKnownIssueAProgramsFirstConnectionIsToAFrozenAddress`.
