# A link's decline took 23 s, and its prompt had only 20

**Partly open:** see [the known issues](../../docs/known-issues.md#clients).

**Found by** a review of [the fix that caused it](a-decline-left-an-earlier-attempt-alive.md).

**How it showed.** Every decline at a link was held back for 23 s. A passkey's prompt that took over 20 s ended as expired.

**Cause.** Each attempt had an expiry and a retry number of its own. A later call could not name an earlier attempt, so it had to outwait it, and so attempts had to be short.

**Fix.** At a link with a fixed amount, attempts expire at set times, 35 s apart, and their retries count from zero. So at most two times are in use at once, or three while clocks may differ about that.
After a decline, a key in memory takes up the others too. A signer that may prompt waits for the earlier one, if that has not passed: on average for about 6 s, and not at all in a link's first 29 s.
A person has 20 to 55 s to sign, and is asked again if the signature comes too late.

A tip cannot be guessed, so such links keep the old times. With one signature and no help from the ledger, the longest wait for a decline cannot be less than the shortest time for a prompt.
A rule that a decline voids the payer's earlier attempts would end that. We did not build it: declines would have to write records, and "earlier" would rest on wallets' clocks.

**Cost.** An attempt at a link that cannot get in expires after 20 to 55 s, where 0.2.0 took 10. A till may hear of two declines for one tap, and rarely three. One prompt in 35 begins a second late, and each after one more round trip.
As at a brief request, a decline does not speak for attempts that `PayRequest` did not make, such as those of 0.2.0.

**Test.** `TestALinksDeclineComesAtOnceForAKeyInMemory`, `TestASlowPromptPaysALink` and `TestNoEarlierAttemptPaysALinkAfterASafeDecline`, and their like in the SDK. `TestKnownIssueAPromptAtALinkWithATipMustEndWithinTwentySeconds` is expected to fail.
