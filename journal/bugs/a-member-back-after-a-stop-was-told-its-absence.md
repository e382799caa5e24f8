# A member that was back after a stop was told of its time away

> Area: index.

**Found by** reading the code for [undated edits](restart-tells-a-group-a-newcomers-past.md).

**How it showed.** A member's line was removed, and the index stopped within the minute. The line came back with a later `member_since`. The group's endpoints then got the payments in between.

**Cause.** For a minute a missing member keeps its place, since the file may be half written. The dates of an account that had a place were ignored.

**Fix.** If the index did not see a missing member return, a `member_since` after its joining counts. An earlier one shows that the line was only hidden, so the member misses nothing.

**Left.** If the index saw neither the removal nor the return, the file needs the line with the `member_until` too. A changed `member_since` alone cannot be told from a date that was added to an old line.

**Test.** `TestAMemberThatLeftJustBeforeAStopIsBackOnlyFromItsDate`.
