# A gate took one attempt's fate for the request's

> Area: clients.

**Found by** an independent test of payments.

**How it showed.** A phone's second tap on a link that it had paid was declined with `already_paid`, and `SafeToPayAfresh` was true.
And a node that told a time ten seconds early, and called a paid request open, got `pay --cancel` to exit with "expired".

**Cause.** Only `PayRequest` asked about the request after an attempt had failed. `Pay` and `Relay` passed the attempt's no on.
`PayRequest` itself took a node's word that the request was still open, although the attempt's proven expiry was the request's too.

**Fix.** One type, `requestResolver`, turns a failed attempt into an answer about the request, for `PayRequest`, `CancelPayment`, `Pay` and `Relay`, and as `ResolveAttempt` for callers of `Track` and `Await`.
Once a decline or an expiry proves the request closed, it accepts only a proof. While the request is open, only a decline that rules out the other attempts is a no.
A bare decline for `already_paid` or `overtaken` is no longer safe to pay afresh, so `kestrel receipt` with such an attempt's id exits with 5.

**Cost.** A failed `Pay` or `Relay` of a request's attempt asks one more question, and after an expiry for one more proof. A gate's expired or overtaken attempt at an open link is now undecided.
An id does not show that it is an attempt's, so `Await` still calls such an attempt expired.

**Tests.** `TestAnAttemptThatFailsSpeaksOfItsRequest`, `TestAnOldDeclineDoesNotHideALaterPayment`, `TestANodeThatTellsAnEarlyTimeCannotCallAPaidRequestExpired`, and their like in `request-pay.test.ts`.
