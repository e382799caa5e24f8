# Links measured by lateness

> Area: speed. Links are measured by how late sub-blocks arrive. That replaced those rules.

*Partly superseded: the controller under the datagrams that this entry rejects has since [been built](congestion-window.md).*

**The problem.** [Admission by delay](admission.md) coped with slow processors, but [full links](full-links.md) had needed a new rule for each finding: back off to 60%,
remember the full link, creep, overshoot, move to TCP, rest from catching up. With all of them, the simulator still broke promise 8 or 9 in 26 of 32 runs with overloaded links.
On 40 virtual machines with links of 100 Mbit/s, three runs refused purchases and two dropped some. So we looked for a design that needs no such rules.

**What was wrong with the signal.** We had measured links by how long statuses queue. A validator sends its status when it votes, just after a burst of sub-blocks has
passed, which is the quietest moment of the beat. So the signal was near zero until the link was almost full, and then jumped. No controller works well on such a signal.

**The choice.** Stamp each sub-block with the time of its sending, and measure how late it arrives. All lanes send on the same beat, so at half of a link's capacity a burst
takes about 50 ms to pass, whatever the link's speed. Lateness is thus proportional to the load, and `rate × target / lateness` is a direct estimate of the room. That one
formula limits a sudden rush before it happens, brakes when a link shrinks, and reopens when it returns. [The network](../docs/architecture.md#admission) has the details.

The estimate that we made from it has since been [given a memory](remembering-capacity.md).

A signal this early gives false alarms, so a payment above the limit now waits for up to 250 ms before anything is refused. It is not accepted meanwhile, so it cannot be lost.

## Options that we did not build

| option | why not |
|---|---|
| Answer "accepted" only once a majority has the sub-block | A sub-block that is signed and then lost could be refused only after its last slot. That is a drop under another name. |
| A window of unacknowledged payments for each lane | Acknowledgements come with the votes, every 100 ms. A window that allows a fivefold rise in load would not brake for 600 ms. |
| A congestion controller under the datagrams | All traffic is proportional to what is admitted, so it would be a second controller on the same loop. It cannot stop the first burst either. |

## What each step gave

Failing runs in the simulator, in the order of the changes. The weathers are described in [simulated load](simulated-load.md). With 32 seeds, a difference of three or four is noise.

| change | `overload-links` | `shrink` | `thin-uplinks` |
|---|---|---|---|
| before, of 32 | 26 | 28 | 23 |
| lateness, and holding before refusing | 22 | 25 | 10 |
| repairs and votes stay on datagrams under congestion, with fewer repairs at once | 15 | 21 | 6 |
| a rise in lateness counts at once, and a burst cannot pass a limit that has just fallen | 7 | 24 | 5 |
| brake steeply above the limit, repeat lost votes sooner, bound what is named unacknowledged | 4 | 11 | 4 |
| wait for a gap in a live lane until its last chance, and name only what is acknowledged while links are short | 1 | 10 | 4 |

## What we found on the way

- **TCP was the wrong refuge.** We had moved votes, repairs and sub-blocks to TCP when queues appeared, so that nothing would be lost. But a full queue drops the last packets of a burst,
  and TCP then waits 200 ms or more for each. Transcripts showed links half idle while messages were 500 to 900 ms late.
- **Proposers dropped sub-blocks themselves.** After 200 ms a proposer skipped a gap in a lane, which drops the missing sub-block for good, although it had up to 800 ms left.
- **All owners sent in the same order,** so every first copy went to validator 0 at the same moment, and every repair was first asked of lane 0.
- **A validator with a bad link named itself as the next proposer,** because from there all the others looked late.
- **A relay's detour is distance and not lateness.** It is now subtracted, using the round trips that validators already exchange.

## Wrong guesses

- Counting each lost sub-block as a very late one changed nothing that we could measure (4 against 6 failures of 96), and was removed. That was the simulator's fault: [real links needed it](short-queues.md).
- Slowing the whole chain for its slowest validator, while links were busy everywhere, changed nothing either (42 against 42 of 64 in `overload-sites`).
- A window for repairs that halved on each timeout starved urgent repairs behind requests to a thin validator. The window now follows our own lateness only.
- Sending through relays whenever links were busy, to spare the links between sites, made `overload-regions` worse (37 against 28 of 64). It adds a second queue.

## An outage is not lateness

An independent review was refused as `overloaded` at 700 sends a second, around pauses and partitions. One run of four of its faults gave 786 such refusals.

| change | refusals in one run |
|---|---|
| Count no delay from before the end of an outage. Let a small limit rise by a multiple while its link shows no queue: it had taken 1.5 s to rise from 5 a second. | 352 |
| Answer `cut_off` when a lane is late although what arrives of it is on time. | 11 |

Letting any limit rise that fast made a lane on a thin link swing between shut and flooded, because a large flow is smooth and shows no lateness until its link is full.
The second rule has a cost: when [links between regions shrink](networks-before-0.2.md#thin-links-between-regions), it can send wallets from lane to lane over the very links that are full.
With links that were thin from the start, one run each with the rule, without it, and with it bounded to a second finalized 9,500, 9,001 and 9,357 a second. So we left it as it is.
