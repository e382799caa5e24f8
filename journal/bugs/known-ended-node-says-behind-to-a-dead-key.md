# An ended node tells a revoked or expired key to retry

> Area: answers.

**Found by** an independent test of privacy.

**How it showed.** After a chain's end, a key that had been revoked before subscribed with `after_end`. It got `behind`, with a hint to retry in 100 ms, where the manual promises `forbidden`. Nothing leaked.

**Cause.** `checkLogins` refuses for good only at a current node, which an ended one never is again.

**Not fixed, and no cure was built.** An ended node that holds the base could count as current there. It would then also say `forbidden` to a key that only the successor has added, and nobody has checked what a client with nodes of both chains makes of that.

**Test.** `TestKnownIssueAnEndedNodeTellsAnExpiredKeyToRetry` in `internal/node/rpc`.

**What was open at commit 55fcbc4c.** An ended chain's private nodes refuse a revoked, expired or unknown key as `behind`, and not as `forbidden`, so its client retries in vain. Shown by `TestKnownIssueAnEndedNodeTellsAnExpiredKeyToRetry`.
