# A full node closes a WebSocket in use, and keeps idle connections

**Still open.** It came with [the fix for proxies](strangers-shut-out-a-proxy-with-a-token.md), without which the proxy's new connections are refused instead.

**Found by** an independent test of that fix: `clients/idled-flag-evicts-a-live-websocket`.

**How it shows.** A node with `--open-to clients` is full. A connection that has carried a token is used again, for a WebSocket without one, and is closed to make room.

**Cause.** A connection that was once idle is marked so for good. The mark should be cleared when it is used again.

**Test.** The script, which is expected to fail.
