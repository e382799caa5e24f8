# Overloads: the untraced drops, the seals' pace, and deadlines

> Area: speed. No thread of a lower priority; the chain waits for those that a seal needs; far proposers keep their term; each held payment has a deadline.

Admission keeps its design. The scorecard is that of the 19 small kinds of run under load, against the same seeds of e9fd2e4a. It was run after the second rule, and after the third and fourth together. No kind at full load was run, and the simulator has no priorities.

## The untraced drops

A build with added logging noted each sub-block's time of sending, what a proposer left out as it closed a block, each long step of the loop, and each stop of the whole process.
Twenty runs of forty validators near the capacity of a quiet machine dropped nothing. Fourteen validators on eight cores of a busy one dropped a sub-block in 2 of 7 runs.
Both had been sent over 500 ms after their last slot began, by a lane that did not shed. One step had taken 890 ms between accepting and sending. Long steps came with pauses of the garbage collector of up to 355 ms.

The cause was [the checkers' lower priority](bugs/a-starved-checker-stopped-its-validator.md). These are alternating runs of `kestrel bench --validators 40 --readers 5 --accounts 300000 --duration 10s` on 32 cores without IFMA, whose host delayed the first ones most:

| at 24, 25, 26, 27 and 28 thousand a second | the lower priority | the ordinary one |
|---|---|---|
| stops of a whole process for over 200 ms | 12, 15, 14, 10, 9 | 0, 0, 0, 0, 1 |
| steps of over 250 ms | 23, 7, 13, 8, 5 | 11, 4, 2, 3, 3 |
| times that a validator began to shed | 23, 40, 49, 38, 41 | 13, 32, 28, 18, 20 |
| thousands of sends refused | 100, 36, 27, 30, 43 | 29, 5, 8, 10, 28 |

The priority had been lowered for [far greater loads](overload.md), when a flood of checks held up the votes. We repeated those, for 8 s. No run dropped a payment or failed its check:

| offered | final a second: the lower priority | the ordinary one | the slowest verdict, ms: lower | ordinary |
|---|---|---|---|---|
| 40,000 | 25,010; 25,955 | 28,056; 26,259 | 1,143; 1,055 | 1,215; **1,430** |
| 70,000 | 27,865; 29,686 | 31,350; 33,967 | 883; 990 | 1,042; 1,082 |

So verdicts in an overload are a little slower. The right columns also have the next two rules, which such a run should not meet.

We had suspected shedding, and a proposer that closes a block while it still checks a sub-block. The trace showed neither.

## The validators that a seal needs

An earlier trial added the 27th's lag to the shared backlog. That brake shuts the lanes, so seals swung from 0 to 4.5 s late, and it would refuse payments whenever validators return.
The lag is now a resource of its own, which never brakes below 70% of what the laggard gets through. One that catches up at twice the chain's pace therefore limits nothing.
It is that of the 30th of 40, which leaves three as slack.

Ten simulated validators get 6,000 payments a second, and four of them can execute about 3,300:

| the laggard's speed is taken from | its lag in partial blocks, from 4 s on | carried |
|---|---|---|
| its own report | 6 to 25 | |
| its locks, or the chain's rate times its pace if that is more | 6 to 15, in swings of 5 s | 2,300 to 5,000 |
| **its locks, or half of that product** | 9, and soon 5 or 6 | about 3,000 |

A report counts the sub-blocks that arrive, so a laggard seemed as quick as the chain. The product is there for one that races through nearly empty history. In full it fed back: a braked chain leaves light history, which raised the limit again.
A floor of 1,000 payments a second keeps a broken host from stopping the chain, and so does leaving out those that are stuck. Over a quarter of the validators can still slow it to that floor on purpose.

On real processes, two of five on slow hosts were 0.2 and 0.3 s behind at 20,000 a second, against 8 to 12. The scorecard did not move: 220 of 228 runs kept their traces.

## A longer route

We expected to mend the brakes, since a route that grew by 150 ms each way got a third refused as `overloaded`. A trace showed that they let go within 600 ms. It was the lanes that stayed closed, for as long as the delay lasted.
A handover takes two round trips, which was more than a slot, so every lock was over 900 ms old. A proposer now [keeps its term](bugs/far-validators-closed-their-lanes.md), as it does on slow disks.

| five validators at 300 a second | before | after |
|---|---|---|
| real processes, 150 ms more for 5 s: refused of 1,950 sends | 649 | 0 |
| simulated, six seeds of 2,100 purchases, 100 ms more: refused | 0 | 0 |
| 150 ms | 7,530 | 289 |
| 200 ms: refused; dropped; late verdicts | 14,154; 40; 321 | 3,309; **473**; 64 |

At 200 ms sub-blocks took up to 850 ms for seconds after the change, probably while the transport's windows grew back. Lanes that are open now lose some of what closed ones refused.

## A deadline for each payment

The review proposed to drop the mode `refusing`, and to hold whatever the queue before it allows. We did not build that: in a lasting overload every accepted payment would first wait for 500 ms, and the token bucket already absorbs 100 ms of chance.
What [was wrong](bugs/one-long-wait-refused-all.md) is that one payment's deadline was everybody's, and that any refusal renewed the mode for a second. A refusal now prolongs it by the time of twenty admissions.

| | before | everywhere | **except where a link limits the lane** |
|---|---|---|---|
| a route that grows by 150 ms, as above: refused | 289 | 0 | 0 |
| by 200 ms: refused; dropped | 3,309; 473 | 1,585; 399 | 1,841; 598 |
| `overload-regions`: seeds of 120 with a needless refusal | 0 | 6 | |
| that and `shrink`: seeds of 240 with a drop | 0 | 3 | |
| the first 20 seeds of each, against the known rates | pass | **fail** | pass |

We inferred that on a full link the held all get in as the brake lets go, and that the limit stops being cautious too soon. So links keep the old rule. The middle column is the commit "give each held payment a deadline of its own", and the next took it back for links.
With the middle column, none of the scorecard's 103 rows was worse at 20 seeds, and 18 of 380 runs had a miss, against 20. `flood-uneven` had no needless refusal, against 3 of 20, and an eighth fewer refusals after a wait.

## What is left

Four validators with one core each and no IFMA carried 27,000 to 52,000 a second, and got 90,000 for 9 s, on a quiet machine at 81e521f3. None of the six runs is left out.

    VALIDATORS='0 1 2 3' READERS='4-5 6-7' LOADS='8-15 16-23 24-31' scripts/overload --rate 5000 --surges 2s-11s=90000 --duration 17s --tap-percent 0 --patience 6s --go-client-percent 10

| | the load's wallets alone | with a tenth by the Go client | aim |
|---|---|---|---|
| accepted sends that were dropped | 0 / 0 / 0 | 0 / 0 / 0 | 0 |
| late verdicts | 0 / **10,855** / 0 | 0 / 0 / 0 | 0 |
| the slowest verdict, ms | 1,488 / 1,861 / 1,294 | 1,383 / 1,188 / 1,093 | 1,500 |
| the worst 3 s of the rush against the best, % | 81 / 90 / 87 | 81 / 79 / 78 | 85 |
| most unsealed blocks | 1 / 1 / 2 | 1 / 1 / 1 | 3 |
| 'paid' 3 to 6 s after the rush: median, ms | 419 / 141 / 140 | 188 / 225 / 145 | |
| its p99 | never / 395 / 506 | never | as before it |
| `cut_off` from a validator that trailed | **15,021** / 0 / 0 | 0 | 0 |
| sends without any reply | 0 | 873 / 2,121 / 2,374 | 0 |

**So an overload does not end within 3 s.** The refused purchases come back for their whole life, and the chain still carried 27,000 to 50,000 a second then, for 5,000 new ones. The same holds after a power cut, and we changed nothing there.
The sends without a reply are all in runs with the Go client, which gives a connection up after 1.5 s of silence. We did not confirm that as the cause. Three runs of seven validators had 720 to 2,604 before these rules, and 607 to 1,418 after.
We did not trace the late verdicts. A check's "an acceptance got no verdict", which a tester had seen in an overload, did not show in what we read of any run.

The first refusals [still wait for half a second](bugs/known-refusals-wait-half-a-second.md). A longer route needs that whole hold, and looks the same at first.
We did not make the brake depend on the payments in flight: a link that statuses alone fill has few of those too, and the refusals that it was meant to end had another cause.
