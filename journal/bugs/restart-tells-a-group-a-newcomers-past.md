# A group's edit counted from where the index had got

**Found by** an independent test of the index's fixes.

**How it showed.** While the index was stopped, a member and an outsider were paid, and then the group's file swapped them. After the start, the endpoint heard of the outsider's sale and not of the member's. An index that was only behind did the same.

**Cause.** An edit was dated by the database's progress.

**Fix, for an index that runs.** It notes each edit as it is made, with the moment that the chain has then reached. While no node answers, it counts on by its own clock.
The writer plays those edits through in order, and saves when each member came and went, so a restart while it is behind changes nothing.
A first fix kept only one such moment, in memory, and only while nodes answered.

**Still open, for an edit that the index did not see, or that its database did not take before it stopped.** A file has only the time of its last edit. "A sale, then one edit" leaves the same file and time as "that edit, the sale, then another save".
So any rule is wrong in one of the two. Going by the file's time would, in the second, lose a member's sale and tell a group of a merchant who had left it. A program that appends merchants all day, or a deployment that copies the files, makes that the usual case.
Doing so only for a single changed line does not help, since the other save may have changed nothing. After a restore it would leak days of a leaver's sales.
The present rule tells a group nothing that it may not read, since its past is that of its present members. A cure needs dates in the file itself.

**Fix, for a file with dates.** The columns `member_since` and `member_until` become edits, which the writer plays through like those that it has seen. They have long names because other columns have always been ignored, and a file may well have a `since` that means something else.
A time in the future is refused, since it would need a timer at every node that reads the file. Dates cannot be required, since existing files must keep working. So the issue stays open for a file without them.

**Cost.** With `--groups`, one more look at their folder for each answer from a node, and one look into a map, nearly always empty, for each party of a payment. Schema 10 has one more table.

**Tests.** `TestAnIndexThatIsBehindAppliesAGroupsEditWhereTheChainThenWas`, `TestAnIndexThatIsCutOffAppliesEachOfAGroupsEditsWhereTheChainThenWas`, `TestARestartOfAnIndexThatIsBehindLosesNoLeaversWebhook`, `TestADatedEditCountsFromItsDateAlthoughTheIndexWasStopped`, and `TestKnownIssueAnUndatedEditOfAGroupCountsFromWhereAStoppedIndexLeftOff`.
