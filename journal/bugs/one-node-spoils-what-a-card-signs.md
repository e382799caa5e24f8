# One node spoiled or held up what a card signs

> Area: clients.

**Found by** an independent test of cards and tills.

**How it showed.** A first node with a false `locked.hash` stopped all sales, without an event. A frozen one kept the card in the reader for 3 to 4.5 s. On a private network, one decline at a printed code got the account's next taps declined as `overtaken`. For two seconds after the switch to version 5, tills refused cards.

**Cause.** The stamp, the fence and the version each came from one node's last word, or from its silence.

**Fix.** A refused stamp is reported, and all later ones come from proven final blocks. The fence is asked of the next node after a head start. A till remembers the fences that its own declines put up at printed codes, though not across a restart. It asks for the status again before it refuses a card for the version.

Proving every stamp would have saved the first tap too, but costs an idle till a round trip, and the Java till 22 signatures every few seconds.

**Cost.** After a refused stamp, each tap in Go and TypeScript takes one more round trip.

**Test.** `TestAFalseStampCostsOneTapWhichIsReported`, `TestACardDoesNotWaitForAFrozenNode`, `TestATillKnowsTheFenceOfItsOwnDeclineAtAPrintedCode`, `TestACardIsReadRightAfterTheSwitch`, and the like of the stamp and the fence in the SDK and in Java.
