# One shop's webhook server filled the index's memory

> Area: strangers.

**Found by** an independent test of the index's limits: `clients/endpoints-headers-fill-the-index`.

**How it showed.** Eight endpoints answered with 9 MB of short headers that never ended. The index passed 2 GiB in 5 s.

**Cause.** The sender limited an answer's body, but left its headers to Go's default of 10 MB, for each of 32 requests to each endpoint.

**Fix.** It reads 32 KiB of headers.

**Cost.** An answer with more counts as a failed attempt, and the message's `problem` says why.

**Test.** `TestAnAnswersHeadersAreReadOnlyUpToALimit`, in `internal/index/webhook`.
