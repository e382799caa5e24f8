# A broken answer failed the whole call

> Area: clients.

**Found by** the test that alters every member of every answer.

**How it showed.** A hold's record without a value ended a capture, although other nodes were well. In the SDK, governance without its versions gave a `TypeError`.

**Cause.** Those were decoded only after the read had settled on its node.

**Fix.** They are checked within the read, which then goes on to the next node.

**Cost.** A hold's record is decoded twice.

**Test.** `TestNoAlteredMemberOfAnAnswerIsBelieved`, and `alterations.test.ts` and `pay.test.ts` in the SDK.
