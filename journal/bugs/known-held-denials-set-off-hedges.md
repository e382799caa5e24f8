# A denial that a node holds takes seconds to reach the caller

> Area: clients.

**Found by** an independent test of [the holds for lag](../lag-holds-a-payment.md).

**How it showed.** With no fault, `Pay` by an unknown or revoked key returned after 3.5 to 6 s, where it had taken 1.1 to 1.4 s.
With a read node 120 ms away it took 9 s, or ended as expired, and the client's good payments were slower too. Only the Go client was run; the other libraries have the same rules.

**Cause.** A read node holds a denial for 550 ms, and a client hedges a send after 100 to 250 ms. Each hedge abandons the held answer, marks its node as silent, and counts as a send that may still execute.
So the client's own wait begins only once the hedges have run out, and is the longer one.

**Open.** A shorter wait is not safe, since an abandoned send may be held for a second and then accepted. The client must go on listening for a hedged send's answer, in all three libraries, and there was no time for that.
The hold stays, because without it a valid key is denied for good.

**Test.** `TestKnownIssueADenialThatAReadNodeHoldsTakesSeconds` in `client`.
