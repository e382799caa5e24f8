# A wallet took its own decline at a link for an earlier call's

> Area: clients.

**Found by** `TestADeclinedPayerTopsUpAndTriesAgain`, which failed in 15 runs of 30.

**How it showed.** One call made a second attempt after its decline, so the till heard of one too many, and a passkey would be asked again. No answer was wrong.

**Cause.** A decline counts as an earlier call's if its slot is before the call began. The wallet's clock can be a little ahead of the chain's. The test began to fail once [a proof of the time](late-time-pays-a-declined-link.md) came before the attempt.

**Fix.** At a link every attempt has a random id, so its decline is never another call's.

**Cost.** None.

**Test.** `TestALinksOwnDeclineIsNotTakenForAnEarlierCalls`. The SDK has the same fix, but no such test.
