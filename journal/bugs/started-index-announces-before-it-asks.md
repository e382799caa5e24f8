# An index that started announced an undone payment

> Area: index.

The limit of 10 s has since been [removed](silent-nodes-outlast-the-webhooks-wait.md).

**Found by** reading the index after [an earlier fix](shorter-side-is-a-mere-gap-at-a-node-from-a-snapshot.md). It has no script.

**How it showed.** An index was stopped with a webhook pending, and a forced restart undid that payment. At its next start it sent the webhook, and only then learnt of the conflict.

**Cause.** Webhooks waited for the database, but not for the nodes.

**Fix.** After a start they wait until a current node has carried on from the index's cursor, or for 10 s. An index that reaches no such node by then cannot know, and sends them as before.

**Cost.** Pending webhooks are 10 s later after a start without a current node.

**Test.** `TestARestartedIndexHearsFromItsNodesBeforeItSendsWhatIsPending` in `internal/index`.
