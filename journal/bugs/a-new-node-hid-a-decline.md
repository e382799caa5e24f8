# A node with a short history hid a decline

> Area: answers.

**Found by** an independent test of the fix for [requests](an-attempt-was-taken-for-its-request.md).

**How it showed.** At a node that had just loaded a snapshot, a declined wallet waited until the request expired, and could not try again.

**Cause.** That fix passes a no on only once a node calls the request open, which takes the history of its whole minute.

**Fix.** If a node lacks that history, the wallet asks for the ledger's record of the request. While the request lasts, no record means that nobody has paid.

**Cost.** One more call, at a node that lacks that history.

**Test.** `TestANodeWithAShortHistoryHidesNoDecline`, and its like in `sdk/typescript/test/till.test.ts`.
