# A group's edit counted from where the index had got

> Area: index.

**Found by** an independent test of the index's fixes.

**How it showed.** While the index was stopped, a member and an outsider were paid, and then the group's file swapped them. After the start, the endpoint heard of the outsider's sale and not of the member's. An index that was only behind did the same.

**Cause.** An edit was dated by the database's progress.

**Fix, for an index that runs.** It notes each edit as it is made, with the moment that the chain has then reached. While no node answers, it counts on by its own clock.
The writer plays those edits through in order, and saves when each member came and went, so a restart while it is behind changes nothing.
A first fix kept only one such moment, in memory, and only while nodes answered.

**No rule can date an edit that the index did not see, or that its database did not take before it stopped.** A file has only the time of its last edit. "A sale, then one edit" leaves the same file and time as "that edit, the sale, then another save".
So any rule is wrong in one of the two. Going by the file's time would, in the second, lose a member's sale and tell a group of a merchant who had left it. A program that appends merchants all day, or a deployment that copies the files, makes that the usual case.
Doing so only for a single changed line does not help, since the other save may have changed nothing. After a restore it would leak days of a leaver's sales.
A cure needs dates in the file itself.

**Fix, for a file with dates.** The columns `member_since` and `member_until` become edits, which the writer plays through like those that it has seen. They have long names because other columns have always been ignored, and a file may well have a `since` that means something else.
A time in the future is refused, since it would need a timer at every node that reads the file. Dates are required only of an edit that the index did not see.

**For a file without dates, the index at first refused to go on,** which [a later fix](an-undated-edit-stopped-the-index.md) replaced. It stayed where it left off, and its status names each line and the column that it needs. It reads the file again at each try, so it needs no restart.
That concerns only a group that has an endpoint. The rules that lost:

| rule | what is wrong with it |
|---|---|
| Count from where the database left off, as 0.3.0 does, and send a `member.recheck` with the period in doubt | Built, and removed with this fix. The books were still wrong until somebody acted on it. |
| Tell nothing of a newcomer before the index saw its line, or before the file's time | A program that appends merchants during an outage never hears of their first sales. |
| Hold only that group's messages, and go on with the rest | It is the better rule, and not built. A paused endpoint's backlog is read again for the present members only, and a date that the database has passed counts from the pause. Both would have to change. |

So one undated line stops the whole index, also if that account had no payment meanwhile. Nothing is lost while the nodes keep the history.
The column `joined.missing` tells a leaver of the last minute from one that the index did not see go.

**Cost.** With `--groups`, one more look at their folder for each answer from a node, and one look into a map, nearly always empty, for each party of a payment. Schema 10 has one more table.

**Tests.** `TestAnIndexThatIsBehindAppliesAGroupsEditWhereTheChainThenWas`, `TestAnIndexThatIsCutOffAppliesEachOfAGroupsEditsWhereTheChainThenWas`, `TestARestartOfAnIndexThatIsBehindLosesNoLeaversWebhook`, `TestADatedEditCountsFromItsDateAlthoughTheIndexWasStopped`.
