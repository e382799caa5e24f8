# A late time paid a link after its safe decline

**Partly open:** see [the known issues](../../docs/known-issues.md#money-and-proofs).

**Found by** an independent test of [the wait for earlier attempts](a-links-decline-took-23-seconds.md).

**How it showed.** A node told a passkey's wallet a time 9 s late, and kept its attempt. The next call gave a safe decline. After a top-up, the kept attempt paid.

**Cause.** The attempt lived 20 s by the told time, of which 10 s need no proof. A later call outwaits only about 22 s.

**Fix.** A link's attempt is sent only once a later call would outwait it by the device's own clock, or by a proven time.
Outwaiting 10 s more would have put every decline past the usual timeout of 30 s.

A device whose clock is fast still vouches for a lie of as many seconds. Curing that would take a proven block or a second node before each attempt.

**Cost.** If a device's clock is behind the chain's, an attempt of a signer that may prompt is held back by about as much, up to 10 s. The prompt counts towards that. A key in memory does not wait.

**Test.** `TestANodesLateTimeDoesNotStretchALinksAttempt`, and its like in the SDK. `TestKnownIssueAFastClockAndALyingNodeStretchALinksAttempt` is expected to fail.
