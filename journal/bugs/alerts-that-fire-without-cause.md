# Two alerts fired without cause

> Area: answers.

**Found by** following up a tester's leads. Neither has a script, since the rules run in Prometheus.

**How it showed.** `KestrelValidatorLied` paged for ever after one incident, and so hid the next. `KestrelDiskSlow` said "over 50 ms" of a disk whose syncs all took 33 ms.

**Cause.** Evidence is never deleted, and the rule asked only whether there is any. The histogram had no bound between 32 and 64 ms, so the quantile was interpolated to nearly 64.

**Fix.** The first pages for an hour after the evidence has grown. The histogram has a bound at 50 ms.

**Cost.** A page that nobody answers ends after an hour.

**Test.** `deploy/alerts_test.yml`, and `TestTheAlertOnSlowSyncsDrawsItsLineAtABucketsBound` in `internal/node/daemon`.
