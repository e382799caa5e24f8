# After an upgrade from 0.4.0, a group was told of sales that a leaver made after it left

> Area: index.

**Found** by an independent test of the index's groups. No release had it: it came with [doubtful stays](an-undated-edit-stopped-the-index.md).

**How it showed.** 0.4.0 saw a merchant removed, undated, and rightly sent nothing of its next sale. The index was upgraded within the minute, and sent that sale to the old group.

**Cause.** 0.4.0 lists a leaver for a minute, with the endpoint's backlog open, and forgets when it left. The new index took it for a certain member up to where the database left off, and then read the backlog.

**Fix.** In a list that 0.4.0 saved, the doubt about a leaver begins where the open backlog does. A list counts as 0.4.0's until it has met a sound file.

**Cost.** The status asks for that line's `member_until`, if the leaver had such a sale.

**Test.** `TestALeaverThatSchema13StillListsIsInDoubtFromItsRemoval`.
