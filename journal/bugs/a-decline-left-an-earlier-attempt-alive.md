# A decline left an earlier attempt alive

**Found by** a review of the fix for [requests](an-attempt-was-taken-for-its-request.md).

**How it showed.** A call was cut off as it sent a second attempt. The next call's decline was safe to pay afresh, while that attempt could still pay.

**Cause.** Each call drew a random number for its retry, and so made another purchase.

**Fix.** Retries count up from zero, so each call takes up the attempt that the last one left. That costs a signature and two questions for each earlier decline.
It stays open for links and for a changed tip, whose attempts differ in other terms. Only waiting out an attempt's longest life, a minute for every decline, would close that.

**Test.** `TestADeclineSettlesTheAttemptThatAnEarlierCallLeftUndecided`, and its like in the SDK. `TestKnownIssueALinksDeclineLeavesAnEarlierAttemptAlive` is expected to fail.
