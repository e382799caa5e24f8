# One attempt's fate was taken for its request's

> Area: clients.

**Found by** independent tests of the clients, the ledger and upgrades.

**How it showed.** A wallet that repeated a paid request was told "expired", "declined" or "denied", or was given the id of an attempt that it never sent.
A till called a paid link expired if its first node ran 0.1.0.

**Cause.** Each call reported its own attempt, and a failed read counted as "not paid". The till's fallback for old nodes read only a link's last minute.

**Fix.** Tills and wallets ask through one function. A wallet passes a no on only once a current node that has got as far as that no knows of no payment.
An undecided request names no attempt. A node that lacks a method is passed over, and the fallback is only for plain requests.
Deleting it was tried first, but then no till works until a node is upgraded.

**Cost.** One more question after each no. A till needs one upgraded node for a request with options.

**Tests.** `TestAnAttemptThatExpiresDoesNotHideThatAnotherHasPaid`, `TestADenialDoesNotHideThatAnExpiredRequestWasPaid`, `TestAnUndecidedRequestNamesNoAttempt`
and `TestATillAsksAnotherNodeAboutALinkThatOneCannotLookUp`; `sdk/typescript/test/request-pay.test.ts`.
