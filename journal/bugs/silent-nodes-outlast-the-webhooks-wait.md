# An index whose nodes were silent announced undone payments

> Area: index.

The exception for stale nodes has since been [removed](cut-off-reader-lets-undone-webhooks-out.md).

**Found by** an independent test of [an earlier fix](started-index-announces-before-it-asks.md): `index/silent-nodes-outlast-the-webhooks-wait`.

**How it showed.** Four hosts of seven were lost, and a restart was forced. The index started with those four first in its list, and sent five final webhooks for undone payments. It found the conflict 2 s later.

**Cause.** Each silent node costs about 3 s, and the webhooks were held for only 10 s. Any limit would have taken silence for consent.
An index that was already running made the same mistake, with no wait at all: it went on with its retries while it was cut off or suspended.

**Fix.** There is no limit. Webhooks go out only once a current node has carried on from the rows, or has reported a plain gap after them, and that is needed again after each restart that the index hears of.
They stop when no current node has answered for 5 s, unless all its nodes have: a stale one tells of any restart that it has, but may be cut off from the others. The status says `webhooks_held`.

**Cost.** Pending webhooks wait, without using up their attempts, while the index reaches no node, while the chain is halted and one of its nodes is down, and after a start during a halt.
They also wait if it starts with a gap and a dead node in its list, since that node might have the history.

**Test.** `TestARestartedIndexHearsFromItsNodesBeforeItSendsWhatIsPending`, which used to expect the webhooks with no node in reach,
`TestARunningIndexHoldsWebhooksWhileNoNodeIsCurrent` and `TestAGapDoesNotHoldUpTheWebhooksFromBeforeIt`, in `internal/index`.
