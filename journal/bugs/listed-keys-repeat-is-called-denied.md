# A till's repeated capture was called denied at a private index

> Area: clients.

**Found by** an independent test of the clients.

**How it showed.** A key with a list of payees captured a hold. Its repeat exited with 9, which says that the key may not sign. So did its refunds.

**Cause.** Such a key may not read its account, since it is often a payee's own. The commands took any refusal to read for the denial of a payment.

**Fix.** A capture or release that the index will not speak of exits with 5, and asks for a token. Every refusal to read now says that such a key cannot.
An index that is open to payers now shows a hold's steps and a payment's refunds to whoever has the id, so the repeat succeeds there. In version 5 a key that may refund is also shown the index's status, without its accounts, and the tally of a payment that it names and could refund.
The tally's path holds only hashes of other ids. Its length tells roughly how many refunds the account has made, which no refund can avoid.

**Cost.** None.

**Test.** `TestARepeatedCaptureIsNotCalledDeniedIfItsKeyMayNotReadTheIndex`, `TestAKeyWithPayeesRefundsOnlyThemAtAPrivateIndex`.
