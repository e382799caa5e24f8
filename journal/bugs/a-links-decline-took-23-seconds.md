# A link's decline takes 23 s, and its prompt had only 20

> Area: clients.

**Cured in version 5** by [fences](../fences.md), which replace the fix and the tests below.

**Found by** a review of [the fix that caused it](a-decline-left-an-earlier-attempt-alive.md).

**How it showed.** Every decline at a link was held back for 23 s. A passkey's prompt that took over 20 s ended as expired.

**Cause.** A call cannot name an earlier call's attempt, so it must outwait it, and so attempts must be short.

**Fix.** A signer that is too late is asked once more, for an attempt that lives longer. That is sent only once it has 20 s left, so later calls outwait it as before.
The wait now also counts on the device's monotonic clock, so that no node can shorten it.

**What failed.** We let attempts expire at set times, 35 s apart, so that a later call could take them up. A key in memory then had its decline within 3 s.
An independent test paid such a link after a safe decline, in two ways: a node told a time 15 s early, and a wallet of 0.2.0 had made the earlier attempt. That is worse than the wait, so we undid it.

A rule that a decline voids the payer's earlier attempts would end the wait. But declines would have to write records, and "earlier" would rest on wallets' clocks.

**Cost.** A slow person confirms twice. If the second time is quick, the payment waits for up to 35 s.

**Test.** `TestASlowPromptPaysALink`, `TestASecondPromptsAttemptIsSentOnlyNearItsExpiry` and `TestANodesEarlyTimeDoesNotShortenALinksDecline`, and the SDK's tests of requests. `TestKnownIssueALinksDeclineTakesOverTwentySeconds` is expected to fail.
