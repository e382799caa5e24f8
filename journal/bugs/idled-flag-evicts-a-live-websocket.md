# A full node closes a WebSocket in use, and keeps idle connections

> Area: strangers.

**Found by** an independent test of [the fix for proxies](strangers-shut-out-a-proxy-with-a-token.md), which had caused it: `clients/idled-flag-evicts-a-live-websocket`.

**How it shows.** A node with `--open-to clients` is full. A connection that has carried a token is used again, for a WebSocket without one, and is closed to make room.

**Cause.** A connection that had once been idle was marked so for good.

**Fix.** Each address has a list of its idle connections, which a connection leaves when it is used again. Clearing a mark was not enough: a live connection at the front would have hidden the idle ones behind it.

**Cost.** None.

**Test.** `TestAConnectionThatIsUsedAgainIsNotClosedAsIdle` in `internal/node/rpc`.
