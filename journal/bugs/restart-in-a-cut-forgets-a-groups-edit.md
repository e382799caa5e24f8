# An index that restarted while cut off forgot when a group was edited

> Area: index.

**Found by** an independent test of [an earlier fix](restart-tells-a-group-a-newcomers-past.md).

**How it showed.** A group was edited while the index had no node, and 8 s later the index was restarted. The endpoint missed a leaver's earlier sale, and heard of a newcomer's.

**Cause.** An edit's date was saved only with the next event, and none came.

**Fix.** The writer also saves edits after half a second without events, and as it stops.

**Cost.** While it is idle, the writer looks at the groups' folder twice a second. With an unsaved edit and a database that hangs, a stop takes up to 10 s longer.

**Test.** `TestARestartOfAnIndexThatIsCutOffKeepsTheDateOfAGroupsEdit`.
