# A late time paid a link after its safe decline

> Area: ledger.

**Found by** an independent test of [the wait for earlier attempts](a-links-decline-took-23-seconds.md).

**How it showed.** A node told a passkey's wallet a time 9 s late, and kept its attempt. The next call gave a safe decline. After a top-up, the kept attempt paid.

**Cause.** The attempt lived 20 s by the told time, of which 10 s need no proof. A later call outwaits only about 22 s.

**Fix.** A link's attempt is sent only once a later call would outwait it by the time of a final block. The wallet asks for that block while it asks who has paid, and makes no attempt until one is within 10 s of the told time.
Outwaiting 10 s more would have put every decline past the usual timeout of 30 s.

The first fix also went by the device's clock, so a fast one vouched for a lie of as many seconds.
Its expected failure staged nothing: it set the chain's time back, which blocks do not follow, and so misread an honest node as late. The test now moves the device's clock.

**Cost.** A client's first payment of a link, and some later ones, fetch a block and check its certificate. That counts as 20 calls, and takes 1.5 s if the node has just fallen silent.
A prompt has 19.5 s in place of 20, which makes up for the usual age of a final block. If finality is slower, the attempt of a signer that may prompt is held back by up to the excess. A key in memory does not wait.
On a devnet with `--regions`, 30 new Go clients with each kind of key were `paid` within 210 ms, before and after. That was measured before the two questions went out together.

**Test.** `TestANodesLateTimeDoesNotStretchALinksAttempt` and `TestAFastClockDoesNotVouchForANodesLateTime`, their like in the SDK, and `TestALinkWaitsUntilTheTimeIsProven`.
