# Logins went by a replaced certificate

> Area: answers.

**Found by** an independent test of the API, and by one of upgrades.

**How it showed.** After a renewal, a node refused logins for its new name, and took those for the old certificate's names.

**Cause.** The names came from a second copy of the certificate, which was loaded only at the start.

**Fix.** Nodes and indexes ask for the certificate that the listener has now.

**Cost.** None. A subscription that is already open keeps its login until that expires.

**Test.** `TestOnlyAValidCertificateReplacesAGoodOneAndLoginsFollowIt`.
