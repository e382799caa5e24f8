# One attempt's end was called safe to pay afresh

> Area: clients.

**Found by** reading.

**How it showed.** A request's attempt was declined, and the next one paid. `kestrel receipt` with the first id exited with 3, and `SafeToPayAfresh` held for the error of `Await`, of `Track` and of a till's event.

**Cause.** Only the documents said that those errors must first go to `ResolveAttempt`.

**Fix.** Such an error still says declined or expired, but is not safe until it has been resolved. The exceptions speak for the request: a cancellation, and the new decline of [the caller's own attempt](a-clock-dated-a-decline.md).
`kestrel receipt ID` resolves a decline, and exits with 3 only if nobody can pay the request any more, or another account has. Java's events have no such verdict.

**What cannot be done.** `Await` has only an id, which is a hash, and an expired purchase leaves nothing in the chain. So its expiry cannot be told from a plain purchase's, for which it is the true no (`TestKnownIssueAnExpiredAttemptsIDPassesForAPlainPurchases`).
No call gives out an attempt's id as the thing to ask about: an undecided request has none.

A revoked key cannot call off its attempt at an open link, and no rule of the client can change that. A no there takes a fence, which only a key of the account can write, or a proof that the link is unpaid, which exists only once it has expired.
Another key of the account can do it, and the shop can cancel the link.

**Cost.** `kestrel receipt` with a declined attempt's id exits with 5 while the request is open.

**Tests.** `TestAnAttemptThatFailsSpeaksOfItsRequest`, `TestAnOldDeclineIsNoAnswerAboutAnOpenRequest`, `TestTheReceiptOfADeclinedAttemptIsNoNoWhileItsRequestMayBePaid`, and "a gate is told of the request" in `request-pay.test.ts`.
