# A client's dead connection kept its token out for a quarter of an hour

> Area: halts.

**Found by** an independent test of hostile and broken input: `input/half-open-connection-locks-token-out`.

**How it showed.** After a till's address had changed, its new connections got `too_many_connections` for 946 s.

**Cause.** Heartbeats fitted in the kernel's buffer, so no write blocked, and they kept TCP's keep-alive from running.

**Fix.** Every connection to a node's API gets a `TCP_USER_TIMEOUT` of the limit on a write, which is a minute. The script's till was let in after 62 s.

**Cost.** A client that acknowledges nothing for a minute must connect again. The fix needs Linux, and behind a proxy it is the proxy that must notice.

**Test.** `TestAConnectionWhoseClientHasVanishedEndsAfterTheWritePatience` in `internal/node/rpc` checks the option. Only the script loses real packets.
