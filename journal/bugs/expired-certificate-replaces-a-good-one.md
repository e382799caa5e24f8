# An expired certificate replaced a good one

> Area: answers.

**Found by** an independent test of operators' procedures.

**How it showed.** After a renewal put old files in place, no client could connect, and the node logged no error.

**Cause.** Loading checked only that the key fitted the certificate.

**Fix.** While the present certificate is valid, one that is not is refused with an error in the log. One that was issued ahead is taken up once its time comes.

**Cost.** None.

**Test.** `TestOnlyAValidCertificateReplacesAGoodOneAndLoginsFollowIt`.
