# New evidence did not page for a day after a disk was replaced

> Area: answers.

**Found by** an independent reading of the code. It has no script, since the rule runs in Prometheus.

**How it showed.** In a test of the rules, a validator's count of evidence went from 1 to 0 and back to 1, and `KestrelValidatorLied` stayed quiet.

**Cause.** The rule compared the count with the highest of the last day.

**Fix.** It also pages for an hour after the count has risen above what it was both one and three minutes before.

**Cost.** None.

**Test.** `deploy/alerts_test.yml`.
