# The SDK's limit for a hedge grew without end

> Area: clients.

**Found by** an independent test of the clients.

**How it showed.** After many sends that timed out, the limit was 1e16 ms, and Node warned that a timer had overflowed.

**Cause.** Every hedge counts as a wait of the limit, even one that a silence brings sooner.

**Fix.** No wait counts as more than a minute. The Go and Java libraries have the same estimate and no such bound yet.

**Cost.** None.

**Test.** The SDK's "a run of hedges leaves a limit that a timer can take".
