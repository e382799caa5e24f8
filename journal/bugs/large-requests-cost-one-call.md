# A request of 1 MiB cost one call

> Area: strangers.

**Found by** a test of the fixes to the API: `input/large-requests-cost-one-call`.

**How it showed.** One address within the public limits sent 190 requests a second with 100,000 names each, and the read node went stale.

**Cause.** A message was parsed before anything was charged, and then counted as one call whatever its size.

**Fix.** A message of over 2 KiB first waits for a budget of bytes: 1 KiB a second for each call of the source's rate, and at least 1 MiB.

**Cost.** One that has waited 2 s in vain gets `rate_limited` with a null id, since it has not been parsed.

**Test.** `TestLargeRequestsArePaidForByTheirSize` in `internal/node/rpc`.
