# A detour made an old decline news

> Area: clients.

**Found by** an independent test of the clients' fixes. It came with the fix of [a clock that dated a decline](a-clock-dated-a-decline.md).

**How it showed.** A wallet drew an attempt at a link, a gate sent it, and it was declined. The wallet then paid the link with `PayRequest`. When it gave the first attempt to `Pay` just as its node died,
it got the old decline, and `SafeToPayAfresh` was true. No node lied.

**Cause.** Three guesses met. Any failed step counted as a send that might have got in, and so made a decline the call's own. Such a decline was returned without a question about the request.
And the attempts of `PayRequest` did not end the drawn one's time as the client's latest.

**Fix.** In Go and TypeScript; the Java till has no such rule.

- Only a lane's acceptance makes a decline news. Counting just the detours that follow a send would not do: an unanswered send says nothing of who was first.
- The request is always asked about. So a decline from `Track` or a till is safe only after `ResolveAttempt`.
- An attempt of `PayRequest` or `CancelPayment` outdates the drawn one.

**Cost.** A round trip after a decline. If a send's answer was lost, `Pay` withdraws and `Relay` needs another tap. Payments that succeed ask nothing more.

**Left.** If another process sent the attempt and a third has followed it, a node that invents an acceptance can still pass the decline off, while the later attempt is on its way or if it hides that too.
A client cannot know that an attempt which it handed out was sent. To trust no attempt would leave every gate undecided (`TestKnownIssueANodeCanPassOffTheDeclineOfAnAttemptThatAnotherSent`).

**Tests.** `TestAnAttemptThatAnotherSentIsNoNewsToItsWallet`, `TestATrackedDeclineIsSafeOnlyOnceItsRequestWasAskedAbout`, and "an attempt that another sent is no news to its wallet" in `request-pay.test.ts`.
