# An old decline passed for a request's no

> Area: clients.

**Found by** an independent test of the clients' fixes.

**How it showed.** A request's first attempt was declined, the customer topped up, and her wallet sent a second. A gate that did not remember the decline relayed the first again,
and was told that it was safe to pay afresh. The second attempt then paid. That took only honest nodes. A node that called the request pending got the same answer after the payment was final.

**Cause.** A decline rules out earlier attempts, not later ones, so it speaks for an open request only while it is news. `PayRequest` checked that. `Pay`, `Relay` and `ResolveAttempt` did not.

**Fix.** The call that reports a decline notes whether it came after the call began, by both the chain's clock and the device's. The clocks get 1.5 s of slack only if a lane accepted the send, or a send went unanswered.
While the request is open, any other decline is undecided. The note travels in the error, so it also binds `ResolveAttempt` and `kestrel tap`.

**Cost.** Paying a saved attempt that was declined earlier is undecided while its request is open: `PayRequest` or `CancelPayment` settles it. On a device whose clock is over a second fast, so is a fresh decline of `Pay` or `Relay` at a request.
Without the device's clock, one node that told an early time and invented an acceptance would get the false no back.

The clocks have [since gone](a-clock-dated-a-decline.md).

**Tests.** `TestAnOldDeclineIsNoAnswerAboutAnOpenRequest`, and "a gate is told of the request" in `request-pay.test.ts`.
