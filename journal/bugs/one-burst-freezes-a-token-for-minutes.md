# After one burst over its rate, a source's batches hung for minutes

> Area: strangers.

**Found by** a test of the fixes to the API: `input/one-burst-freezes-a-token-for-minutes`.

**How it showed.** Five seconds after ten of polling, a batch of two calls hung for 44 s.

**Cause.** The [budget for wasted calls](refused-calls-are-free-for-the-sender.md) could be overdrawn without bound. And each request with a token counted as a new connection, so the waster was never slowed.

**Fix.** No budget owes more than a second's worth. A message waits at most 2 s, and a batch then gets an error. The mark of waste is kept on the connection.

**Cost.** None.

**Test.** `TestWastedCallsHoldABatchUpOnlyBriefly` in `internal/node/rpc`.
