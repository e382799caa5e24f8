# Two submissions of one act both claimed to have made it take effect

> Area: answers.

**Found by** the runbook's test, and shown by a test that followed the leads in the clients: `leads-clients/known-two-submits-both-took-effect`.

**How it showed.** Two workers submitted one signed issue at once. The money moved once, but both were told `"repeat": false`, so a program could book it twice.

**Cause.** Calls in the same second wrap an act alike, and each took a receipt with that id for its own. A lane also gave both the same acceptance.

**Fix.** A call claims a receipt only if it saw that very lane accept its send, and a lane answers a repeat of a waiting act with `overloaded`.

**Cost.** A call whose acceptance was lost on the way reports a repeat, so no call may claim the act. Books should go by the act's digest.

**Test.** `TestOnlyTheCallWhoseLaneExecutedAnActClaimsIt` in `client`, and `TestALaneHoldsOneActForEachSubject` in `internal/protocol/lane`.
