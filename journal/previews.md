# Executing side by side

> Area: speed. Superseded. A proposer named the sub-blocks of a long execution ahead, so that all validators executed side by side.

**Superseded: previews have been deleted,** and were last in 010fa04. They acted only above about 125,000 payments a second, and an independent review could measure no gain from them.

**The problem.** When execution was the bottleneck, validators answered `cut_off` although nothing had failed. The simulator's weather `overload-execution-slack`
failed 27 seeds of 100, and `overload-execution` all of them. We had blamed that on a busy loop that sends no statuses.

The transcripts showed something else first. A header commits to the outcomes, so a follower could begin only when the proposer had finished. At a handover the successor executed the closing
partial block, and then its own first one, while the others stood idle. A lock came 250 ms after its proposal, and the chain fell behind until the lanes closed.

| option | why, or why not |
|---|---|
| Execute on another goroutine | The loop could then send statuses, but the executions would still run in turn. Every rule that assumes that the log and the replica change together would need another state. |
| Leave the outcomes out of the header | A read node could no longer show 'paid' on the proposer's signature. |
| **Send the names of the sub-blocks ahead** | Chosen. The result of executing such a *preview* is only a cache, so no rule of safety changes. |

A preview is sent only if the execution will take over 15 ms. At 25,000 payments a second it takes about 3.

| seeds that fail | `overload-execution-slack` | `overload-execution` |
|---|---|---|
| without previews, of 100 | 27 | 100 |
| with them, of 40 | 1 | 19 |
| and a follower first waits for its sync, so that its vote leaves sooner, of 40 | 3 | 20 |
| and the successor also sends its preview while it is being elected, of 40 | 3 | 21 |
| after admission was redesigned (3b6b219), without previews, of 50 | 4 | 50 |
| the same with them, of 50 | 1 | 39 |

The two refinements gained nothing, and were not kept. The two failures that we traced in 100 seeds of the first weather had an open lane and every peer live, so no busy validator looked dead in them.
`overload-execution` asks for 80% of the loop's raw speed, and the chain mostly carried 72 to 79%: the loops are still idle while a successor is elected.

Storms have too few payments for previews, so there every other validator sends one for any payment. A planted bug, which takes a preview's result for any partial block on its parent, must be found.
We have not measured previews on real hosts.
