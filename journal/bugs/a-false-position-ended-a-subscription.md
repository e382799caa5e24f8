# A false position stopped a subscription for good

> Area: clients.

**Found by** the test that alters every member of every answer.

**How it showed.** After one first event with a false seq, `Follow` refused the events of every honest node.

**Cause.** The first event sets the head that all later ones must fit, and nothing could correct it.

**Fix.** Once two nodes in a row do not fit the head, the follower forgets it, and goes on from its cursor as a new loop would. That was silent, and is [now a reset](a-lock-hid-an-omitted-event.md).

**Cost.** Nothing.

**Test.** `TestNoAlteredMemberOfAnAnswerIsBelieved/events`, and `follow.test.ts` in the SDK.
