# An index whose nodes were all cut off announced undone payments

> Area: index.

**Found by** an independent test of [an earlier fix](silent-nodes-outlast-the-webhooks-wait.md): `clients/cut-off-reader-lets-undone-webhooks-out`.

**How it showed.** The index's two read nodes lost their validators, and could not reach the restart that undid a payment. Some 20 s later the index announced that payment as final.

**Cause.** It took "all my nodes answer, and are stale" for a mere halt. Nodes that are cut off say the same, and so do the validators of a losing side.

**Fix.** The exception is gone, which leaves one rule: a webhook goes out only from rows that a current node has confirmed, and only within 5 s of word from such a node.
A silence ends the confirmation, since the node that answers first may be on another branch.

**Cost.** From 5 s into a halt until its end, pending webhooks wait, without using up their attempts.

**Test.** `TestARunningIndexHoldsWebhooksWhileNoNodeIsCurrent`, which used to expect webhooks if all nodes were stale, and `TestAfterASilenceTheRowsMustBeConfirmedAgain`, in `internal/index`.
