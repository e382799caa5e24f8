# A group's edit counted from where the index had got

**Found by** an independent test of the index's fixes.

**How it showed.** While the index was stopped, a member and an outsider were paid, and then the group's file swapped them. After the start, the endpoint heard of the outsider's sale and not of the member's. An index that was only behind did the same.

**Cause.** An edit was dated by the database's progress.

**Fix, for an index that is behind.** After each answer about how far the chain has got, the index notes whether the files are still as the writer last read them. The next edit counts from the last such moment, and a leaver's payments are announced up to it.
Several edits within one stalled transaction all count from the first. A leaver's holds and requests that end within the lag are not announced.

**Still open, for an index that was stopped, restored or cut off.** A file has only the time of its last edit. "A sale, then one edit" leaves the same file and time as "that edit, the sale, then another save".
So any rule is wrong in one of the two. Going by the file's time would, in the second, lose a member's sale and tell a group of a merchant who had left it. A program that appends merchants all day, or a deployment that copies the files, makes that the usual case.
The present rule tells a group nothing that it may not read, since its past is that of its present members. A cure needs dates in the file itself.

**Cost.** With `--groups`, one more look at their folder for each answer from a node, and one look into a map, nearly always empty, for each party of a payment.

**Tests.** `TestAnIndexThatIsBehindAppliesAGroupsEditWhereTheChainThenWas`, and `TestKnownIssueAGroupsEditCountsFromWhereAStoppedIndexLeftOff`.
