# A till's repeated capture was called denied at a private index

**Partly open:** see [the known issues](../../docs/known-issues.md#clients).

**Found by** an independent test of the clients.

**How it showed.** A key with a list of payees captured a hold. Its repeat exited with 9, which says that the key may not sign. So did its refunds.

**Cause.** Such a key may not read its account, since it is often a payee's own. The commands took any refusal to read for the denial of a payment.

**Fix.** A capture or release that the index will not speak of exits with 5, and asks for a token. Every refusal to read now says that such a key cannot.
An index that is open to payers now shows a hold's steps and a payment's refunds to whoever has the id, so the repeat succeeds there. The key still needs a token to refund: a refund must also learn which accounts the index holds, and a private one does not tell strangers.

**Cost.** None.

**Test.** `TestARepeatedCaptureIsNotCalledDeniedIfItsKeyMayNotReadTheIndex`.
