# A restarted till revoked a locked payment

> Area: clients.

**Found by** an independent test of the fixes to the tills. No release had it.

**How it showed.** A till showed `locked`, and was restarted before the payment was final. One node's denial of the resend, or its `revoked`, then made all three tills report a revocation of a payment that stood.

**Cause.** [The saved receipt](restarted-till-hides-a-revocation.md) had no level, and came back as provisional.

**Fix.** A lock is saved before it is shown, like the provisional receipt. If the store fails, the shop waits for the final one.
Taking back a restored receipt only on a proof would need no write, but would leave a revoked 'paid' on show until the expiry.

**Cost.** A second synced write, before `locked`.

**Test.** "no node's word takes back a lock after a restart" and the three cases after it in `client/testdata/taps.txt`, which all three libraries play.
