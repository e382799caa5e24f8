# Links that shrink still drop accepted payments

This is [a known issue](../../docs/known-issues.md#load), and this entry records a cure that was not kept.

**Found by** an independent check of clients' histories: `history/known-thin-links`.

**How it shows.** Five validators carry 600 payments a second, and all uplinks shrink to 0.6, 0.5 and then 0.4 Mbit/s. Verdicts are late at each step, and payments are dropped at the last two.

**Cause.** There are two. No lane can know of a shrinking before an acknowledgement is overdue, and what it has accepted by then may need over a slot on the thinner link. Only refusing on healthy links would prevent that.
And the 200 payments a second that the chain is always offered, with the statuses and votes, fill a link of 0.4 Mbit/s.

**What was tried.** The links were offered only 40 a second, and a lane shut after 170 ms without an acknowledgement instead of 270.

| in each run of the script | dropped | late verdicts |
|---|---|---|
| neither | 455, 143 | 820, 772 |
| the lower offer | 301, 175 | 499, 521 |
| both, always | 0, 14 | 356, 27 |
| both, only while full links make the lane refuse | 186, 33, 171 | 316, 280, 460 |

The last variant gave no fewer late verdicts in 240 simulated runs with full links (17 against 14), and more runs with needless refusals (23 against 16).
Using both always is the most promising. Its cost in refusals on lossy links and busy hosts has yet to be measured, and [an earlier trial](full-link-taken-for-longer-route.md) of 200 ms dropped more payments in the simulator.

**Test.** The script, and `TestKnownIssuePromisesOnFullLinksAndMachines`. Both are expected to fail.
