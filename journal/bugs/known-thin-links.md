# Links that shrink still drop accepted payments

> Area: load.

This is [a known issue](../../docs/known-issues.md#load). This entry records a fix that made it rarer and smaller. [A later one](statuses-flood-thin-links.md) went further.

**Found by** an independent check of clients' histories: `history/known-thin-links`.

**How it shows.** Five validators carry 600 payments a second, and all uplinks shrink to 0.6, 0.5 and then 0.4 Mbit/s. Verdicts are late at each step, and payments are dropped at the last two.

**Cause.** No lane can know of a shrinking before an acknowledgement is overdue, and what it has accepted by then may need over a slot on the thinner link.
Lanes went on for 270 ms beyond the round trip, because that one limit also made them refuse. And the 200 payments a second that the chain was always offered could fill such a link.

**Fix.** A lane's window has no room while an acknowledgement is 170 ms later than the round trip and the backlog explain. That only holds payments, so a false alarm costs a short wait. The links are always offered 40 payments a second.
Both rules caused needless refusals, [on a longer route](longer-route-refuses-a-light-load.md) and [after a burst](overdue-lane-refuses-for-ever.md), and have since been narrowed.

| | before | after |
|---|---|---|
| the script's steps, for 4 s each, seven runs: dropped | 0 to 291, and 640 in all | 0 to 52, and 76 in all |
| the same: late verdicts | 363 to 898 | 61 to 385 |

The scorecard was recorded again with it. Of 3,200 small runs, 8 had a drop and 13 a late verdict, against 36 and 35 in the last record. Other fixes came between the two, and have their share in that.

**What remains.** At 0.4 Mbit/s the statuses and votes of five validators nearly fill the link by themselves. What was accepted before the first overdue acknowledgement is then late, whatever admission does.

**Cost.** About a tenth less is accepted in those runs. In the simulator, which tried 150 ms too, healthy networks with round trips of up to 280 ms, or with 10% loss, refused no more than before.
Failures cause more refusals, and fewer drops: when 19 of 40 validators were cut off at full load, 150 ms gave 7,900 refusals against 6,000, and 1,800 drops against 3,000 (two seeds).
Links whose delay varies from 10 to 80 ms are near the limit. With 1,000 payments a second on a busy machine, one run of four refused 152, and one of three refused 416 before.

**What else was tried.**

- 150 ms refused a hot lane that was near the limit of its link. Not allowing for the backlog refused shoppers beside a bulk payer.
- Allowing for the usual lateness as well gave up most of the gain.
- Also holding payments while links are busy and the next lock is 200 or 300 ms late helped further: 1 of 60 simulated shrinkings had a late verdict, against 5.
  But three of five runs on the jittery links then refused payments, so it was left out. It needs a sign of a full link that jitter does not give.

**Tests.** `TestALaneHoldsPaymentsWhileAnAcknowledgementIsOverdue` and `TestFullLinksAreOfferedLessThanBusyMachines` in `internal/protocol/admission`.
The script and `TestKnownIssuePromisesOnFullLinksAndMachines` are still expected to fail.
