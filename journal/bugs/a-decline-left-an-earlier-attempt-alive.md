# A decline left an earlier attempt alive

> Area: clients.

**Found by** a review of the fix for [requests](an-attempt-was-taken-for-its-request.md).

**How it showed.** A call was cut off as it sent a second attempt. The next call's decline was safe to pay afresh, while that attempt could still pay.

**Cause.** Each call drew a random number for its retry, and so made another purchase.

**Fix.** Retries count up from zero, so each call takes up the attempt that the last one left.
Attempts at a link, or with another tip, differ in terms that a later call cannot guess. At a link the call therefore waits until all earlier attempts have expired, and two nodes call the request open after that.
A brief request with a tip would itself expire meanwhile, so its decline comes at once, but is `unsettled` and not safe to pay afresh.

Rejected:

- Calling every decline of a link unsafe. The manual's wallet would keep the link, and pay it weeks later.
- Waiting for the 50 s that a passkey's attempt lived. That wallet gives up after 30 s, with the same result.
- Expiries on a grid, so that calls can guess them. Two are alive at any time, and tips cannot be guessed.
- A record in the ledger for each decline. Accounts without money could fill the state.

**Cost.** A link's decline takes about 23 s, though `OnDeclined` tells of it at once. A person has 20 s to sign for a link, where 0.2.0 gave 10 and [an earlier fix](passkey-has-only-ten-seconds-at-a-link.md) 50. A slower one must tap again. `kestrel pay` exits with 5 for an unsettled decline.

**Test.** `TestADeclineSettlesTheAttemptThatAnEarlierCallLeftUndecided`, `TestALinksDeclineOutwaitsAnEarlierAttempt` and `TestADeclineIsSafeOnlyOnceNoEarlierAttemptCanPay`, and their like in the SDK.
