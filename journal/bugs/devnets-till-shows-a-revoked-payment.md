# The devnet's till went on showing "Paid" after a revocation

> Area: clients.

**Found by** an independent test of the clients, by reading.

**How it showed.** If another wallet's provisional payment was revoked, "Paid" stayed lit until the request expired.

**Cause.** The till went on to wait for the lock, and that wait outlasts a revocation in silence.

**Fix.** Until the lock, it asks again twice a second, and shows "Paid" only if a node confirms that within a second.

**Cost.** "Paid" also goes dark while no node answers that fast. A payment that locks within half a second costs no question.

**Test.** "the till takes back 'Paid' while another wallet's payment is revoked", in `web/test/page.test.js`, which stages the client's answers.
