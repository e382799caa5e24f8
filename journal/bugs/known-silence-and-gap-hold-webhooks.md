# After a silence and a gap, one dead node held the pending webhooks

> Area: index.

**Found by** an independent test of the index: `clients/known-silence-and-gap-hold-webhooks`.

**How it showed.** Both of an index's nodes died, and one returned from a snapshot, so the index had a gap. The webhook of an earlier, final payment was not retried while the other stayed dead. 7ed8af3f sent it.

**Cause.** After a silence the rows must be confirmed again. A reported gap does that, but the client reports none while a node is out of reach, since that one may have the history.

**Fix.** Taking one node's plain `reset` for a confirmation would be unsafe: it says the same when it lacks the hashes, and the dead node may be the one that could show a fork.
But a node usually has compared the cursor's lock with its own hashes or its upstream's, and now says so, with `kept`. That is as good as carrying on from the cursor.
The client passes it on if the node is current, all others have been tried, and none has contradicted the cursor. It still reports no gap.

**Cost.** A new field in `reset`, which older clients ignore.

**What remains.** If nobody in reach has the hashes, or the node is of an earlier build, the webhooks of [unsealed](known-halt-holds-webhooks.md) payments still wait for the dead node. That is [a known issue](../../docs/known-issues.md#clients).

**Test.** `TestAGapBesideADeadNodeHoldsWebhooksOnlyUntilACurrentNodeShowsThatItHasKeptTheRows`, in `internal/index`.

**What was open at commit 55fcbc4c.** An index with a gap in its history can hold those too while one of its nodes is out of reach. Name an archive with `--archive`. Shown by `TestKnownIssueAGapBesideADeadNodeHoldsWebhooks`.
