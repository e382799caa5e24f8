# A halt holds all webhooks, also retries that are due

> Area: index.

Part of this is still [a known issue](../../docs/known-issues.md#clients). `clients/known-halt-holds-webhooks` shows it.

**Found by** a comparison of the documents with the promised times of retries.

**How it shows.** Two validators of three die. From 5 s later until the chain runs again, the index sends nothing. No message is lost, and none uses up an attempt.

**Cause.** It is the cost of [a fix](cut-off-reader-lets-undone-webhooks-out.md). An index whose nodes are in touch with a minority hears the same whether the other validators are dead, or have been restarted by force without its payment.
It must act alike in both cases, and a false `final` can cost a shop its goods, where a late one costs time.

**Fix, for sealed payments.** The index has verified their seals itself, and no restart, fork or successor undoes one unless a third of the validators lie or are gone for good. So it sends their messages in any silence, to endpoints of every level, and answers at `sealed` after a crash. A known conflict or end still holds everything.

**Cost.** If a successor was exported with `--few-reports` and lacks a sealed payment, an index that has not heard of the end can still deliver that payment's message. Its revocation follows at the adoption.

**What remains.** The last unsealed blocks wait, and so does everything since sealing paused, or before version 3. These ways out were weighed on paper.

| send during a halt | why not |
|---|---|
| what has been attempted before | An attempt that failed told the shop nothing. In `clients/cut-off-reader-lets-undone-webhooks-out` the undone payment's message is such a retry. |
| if all nodes answer, and are stale | That was the rule, and is what that script broke. |
| until a restart can have begun | A forced restart has no notice period, only four seconds for calls, and may have been signed beforehand. That leaves no more than the present 5 s. |
| what is old enough | A forced restart goes back to whatever its validators or an archive hold, which can be any age. |
| marked as stale, or at a lower level | A repeat must have the same body, and a receiver that ignores the mark would serve the order. |
| if every validator answers that it has no restart | An index follows read nodes, and in nearly every halt most validators are out of reach. A restart can also replace them all. |

One current node is enough already, [even if it lacks the history](known-silence-and-gap-hold-webhooks.md). A shop that would rather take the risk can ask the index, which answers in a halt, and says `stale`.

**Tests.** `TestNoSilenceHoldsBackASealedPayment`, `TestTheChainsEndHoldsBackEvenASealedPayment` and `TestKnownIssueAHaltHoldsTheWebhooksOfFinalPayments`.

**What was open at commit 55fcbc4c.** From 5 s into a halt, an index holds the webhooks of payments that are final but not sealed, since a successor may have left them out. All are delivered afterwards. One that crashes in a halt answers only at `sealed` until that ends. Shown by `TestKnownIssueAHaltHoldsTheWebhooksOfFinalPayments`.
