# A longer route made lanes refuse even a light load

> Area: load.

**Found by** an independent test of [the fix for thin links](known-thin-links.md), which caused it: `history/longer-route-refuses-a-light-load`. No release had it.

**How it showed.** Five validators got 100 payments a second, on links without a limit. When the delays between them grew from 10 to 110 ms, over 100 were refused as `overloaded`.

**Cause.** There were three, and removing any one alone left many refusals.

- Any delay over 90 ms could lower the links' offer to 40 payments a second, where it had been 200.
- The distance is the quickest round trip of 4 to 8 s. For so long, every acknowledgement seemed overdue.
- Payments that had been held for that reason had already used up the 250 ms for which they wait once the lane is shut. So one slow acknowledgement refused them all.

**Fix.** The offer falls under 200 only for a second after the links were over 200 ms late. An acknowledgement is not overdue by as much as all round trips of the last second have grown. The 250 ms count from when the lane was shut, within the 500 ms for which any payment may be held.

| five validators | before the fix for thin links | with it | now |
|---|---|---|---|
| real processes, six such changes at 100 or 150 a second: refused | 92 | 1,247 | 142, all in one |
| simulator, 30 seeds of that at 100 a second: refused | 742 | 13,399 | 366 |
| simulator, links shrink to 0.6, 0.5 or 0.4 Mbit/s at 600 a second, 30 seeds each: dropped | 9,471 | 6,531 | 6,495 |
| the same: late verdicts | 23,670 | 19,940 | 20,222 |

The last column is from trials of these rules, and the real one had 250 ms for the 200. In the one change that refused, nothing was final for 1.3 s, and 30 verdicts were late.

**Cost.** A link that fills, but stays under 200 ms late, is again offered 200 payments a second. After a cut, the first payments that are held get their refusal up to 100 ms later.

**What remains.** This is [a known issue](../../docs/known-issues.md#load). With [the longer timeout](far-validators-depose-each-successor.md) too, one of 12 such changes still refused 30 payments, and none made a verdict late. So the script can show by chance.
Higher loads, and delays that grow by over 100 ms, are still [taken for a full link](full-link-taken-for-longer-route.md).

**Tests.** `TestALongerRouteLeavesTheLinksTheirLeastOffer`, `TestARoundTripThatHasGrownMakesNothingOverdue` and `TestAWaitForAnOverdueAcknowledgementDoesNotShortenTheWaitForAShutLane` in `internal/protocol/admission`.
