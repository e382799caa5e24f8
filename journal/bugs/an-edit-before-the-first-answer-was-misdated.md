# An edit of a group that the index saw before any node had answered lost and leaked webhooks

> Area: index.

**Found** by an independent test of the index's groups. 0.4.0 has it too.

**How it showed.** The index started while its node was down, and then saw one member swapped for another. The group never heard of the leaver's sales during the downtime, and was told of the newcomer's, even if its line was dated.

**Cause.** Until a node answers, the index knows no moment of the chain. It dated such an edit at zero, and took that for certain.

**Fix.** Such an edit leaves a [doubt](an-undated-edit-stopped-the-index.md), from where the database left off to when the edit was noticed. A date in the file settles it. The first answer reaches the log of edits before the index counts as current, so a current index leaves no such doubt.
A first try took the answer of a chain without blocks for none, and `TestAGroupsEndpointFollowsItsFile` failed 17 times in 40 on the real clock.

**Cost.** If it is undated, that account's messages from the downtime wait for a date.

**Test.** `TestAnEditBeforeAnyNodeHasAnsweredCountsAsUnseen`.
