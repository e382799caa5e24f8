# A member that came back just after a restart brought its group all its sales from while it was away

> Area: index.

**Found** by an independent test of the index's groups. 0.4.0 has it too.

**How it showed.** The index saw a merchant removed, and was stopped within the minute. Just after it started again, the line came back with a new `member_since`. The group was sent the merchant's sales of the whole gap.

**Cause.** The minute in which a line may only be hidden began again at each start, and the stay was reopened before its date was read.

**Fix.** The minute counts from the stay's saved end, or from the start if the removal was unseen. A line whose `member_since` is after that stay does not reopen it.

**Cost.** None.

**Test.** `TestARestartDoesNotReviveALeaver`.
