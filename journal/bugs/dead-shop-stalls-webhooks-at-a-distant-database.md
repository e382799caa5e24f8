# One shop's dead server held up all webhooks, if PostgreSQL was far away

> Area: index.

**Found by** an independent test of the index: `clients/dead-shop-stalls-webhooks-at-a-distant-database`.

**How it showed.** PostgreSQL was a round trip of 30 ms away, and one shop's server was down while it was paid 2,500 times. Another shop's webhooks came up to 27 s late.

**Cause.** Attempts with the same result were recorded by one statement. Failures nearly all differ, since the time of the retry has jitter, so each cost a round trip. Every endpoint waits for the one recorder.

**Fix.** The statements of a transaction are sent together (pipelining).

**Cost.** None.

**Test.** `TestFailedAttemptsDoNotCostARoundTripEach`, in `internal/index/database`.
