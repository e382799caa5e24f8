# An index vouched for undone payments beside a node that had the restart, but not its beginning

> Area: index.

**Found by** an independent test of [an earlier fix](lying-node-gives-a-client-a-held-back-restart.md), which had caused it: `epochs/index-vouches-beside-a-node-abandoned-before-the-beginning`.

**How it showed.** A read node on a fork's losing side was given the forced restart, and its seed was shut down for good. The index beside it listed an undone payment as final, and sent a webhook for it.

**Cause.** Clients no longer took a restart without a certificate of its epoch, and that node would never get one.

**Fix.** While no current node serves it, the index verifies the restarts that its nodes hold back, and checks its last lock against them. Its client still follows none of them. Such a conflict ends as soon as a current node carries on.

**Cost.** While an index has no current node, it asks each node twice more a second. A node that shows a forced restart which came too late can then make it answer `conflict`, where it would have given stale answers.

**Test.** `TestAnIndexWithNoCurrentNodeHeedsARestartThatIsNotKnownToHaveBegun` and `TestAConflictFromARestartThatNeverBeginsEndsWhenANodeCarriesOn` in `internal/index`.
