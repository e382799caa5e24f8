# A provisional release allowed a new request

> Area: clients.

**Found by** an independent test of the clients.

**How it showed.** `kestrel paid --level provisional` exited with 4 for a hold whose release was then revoked.

**Cause.** It judged the hold's end at the level that was asked for the payment.

**Fix.** It asks again at the level locked before it says no.

**Cost.** That no comes only once the release is locked.

**Test.** `TestAProvisionalReleaseAllowsNoNewRequest`.
