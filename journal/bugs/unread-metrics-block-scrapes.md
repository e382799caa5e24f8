# Eight connections that did not read blocked the metrics

> Area: strangers.

**Found by** an independent test of hostile input: `input/unread-metrics-block-scrapes`.

**How it showed.** Every scrape got 503 for as long as they stayed open.

**Cause.** Eight requests may gather the metrics at once, and each kept its place while it wrote, with no deadline.

**Fix.** The page is gathered into a buffer first, and every request on the API's port has a deadline for its writes.

**Cost.** None.

**Test.** `TestClientsThatDoNotReadTheMetricsKeepNobodyFromThem` in `internal/node/rpc`.
