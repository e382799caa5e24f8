# A link that had just filled was taken for a longer route, and accepted payments were lost

> Area: load.

**Found by** the scorecard, after [congestion control](../congestion-window.md#what-it-costs-elsewhere) was added. It has no script: run `scripts/scorecard regions-squeezed`.

**How it showed.** When every region's link shrank to 50 Mbit/s at full load, up to 12,137 verdicts were late, against none before congestion control.

**Cause.** Up to 80 ms of a lane's delay did not count if its heartbeats were as late, because a longer route delays both. So does a link that has just filled.
In the run that we traced, lanes accepted the full load for 570 ms after the shrink, and the chain then stood for a second.

**Fix.** That rule is gone, with the one that took it back from a lane that was refusing. Losing an accepted payment is worse than refusing one.

| simulator | with the rule | without |
|---|---|---|
| `regions-squeezed`, seeds 1 to 4: late verdicts | 0 / 12,137 / 11,344 / 0 | 0 / 758 / 0 / 0 |
| the same: drops | 29 / 69 / 0 / 94 | 0 / 6 / 0 / 0 |
| 13 small kinds of run, 50 new seeds each (from 7001): runs with a drop, and payments dropped | 30, and 2,353 | 13, and 305 |
| the same: runs with a late verdict; with a needless refusal | 25; 70 | 24; 70 |

What remains is [a known issue](../../docs/known-issues.md#load). These were tried too:

- Keeping the rule unless most validators see late sub-blocks did as well as removing it, and spared only some refusals.
- Keeping it for admission alone changed nothing. Naming only acknowledged sub-blocks whenever links are busy changed little.
- Shutting a lane after 200 ms without an acknowledgement, instead of 270, halved the small runs with a drop or a late verdict. But 2,015 payments were dropped in them, against 305, so it was left for more seeds.

**Cost.** When 13 of 40 validators become 80 ms slower, 246 to 880 sends are refused at full load (four seeds), where the rule had spared them in five even regions.
The other rows that congestion control made worse are waits or throughput, and stay as that entry records them.

**Test.** `TestALaneIsLateAlsoIfItsHeartbeatsAre`.

**What was open at commit 55fcbc4c.** A thin link's shaper allows bursts of over 500 KB. Probes do not notice it, so a larger burst can be dropped. Shown by `TestKnownIssueAShaperThatAllowsLargeBurstsFoolsTheProbes`.

A lane on a link of under 24 Mbit/s gets a burst. It may refuse although there is room. Shown by `TestKnownIssueALaneOnAThinLinkRefusesABurstThatFits`.

Delays suddenly grow or vary by over 80 ms, or a halt ends. Payments are refused although there is room, because a link that has just filled looks the same. When all delays grew to 110 ms on a busy machine, from none to two thirds were. Shown by `TestKnownIssueRefusalsAndWaitsAfterAChange`.
