# A far index went over its documented rate, and so went stale

> Area: index.

**Found by** an independent test of the clients: `clients/far-index-exceeds-its-documented-rate`.

**How it showed.** An index 440 ms from its node, with a token for the runbook's 60 calls a second, was refused and called itself stale.

**Cause.** Its polls had been raised from 10 to at most 50 a second, beside 50 balances. Each refused poll also paused the polling for 500 ms.

**Fix.** A poll that is refused for the rate causes no pause. For the next hour the balances get only what the polls leave of 57 calls a second. A first answer, which only raised the runbook's figure to 100, is withdrawn.

**Cost.** With a token for 60, an index 440 ms away gives 7 balances a second, and refuses the rest as `unavailable`. It may be stale for a moment when the ration begins. A token for 100 never meets it.

**Test.** `TestAFarIndexStaysCurrentOnSixtyCallsASecond` in `internal/index`.
