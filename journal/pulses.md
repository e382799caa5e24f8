# Noticing a silent proposer

> Area: consensus. A silent proposer is missed by its pulses, not by its progress. The timers before and after.

## The problem

A killed process closes its connections, and the failover starts at once. A proposer that froze or lost power was missed only after 230 ms without
progress, and its successor then waited until 300 ms for the dead one's own report. On separate hosts the worst second's p99 was 658 ms, against 350 for a kill.

## The options

| option | result |
|---|---|
| A shorter timeout for progress, and no wait for the dead proposer | An independent review simulated it. At 170 ms the silence fell from 364 to 282 ms. At 150 ms, 2 seeds in 1,500 deposed a healthy proposer. |
| Statuses more often | Not built. All 40 validators would pay for it, and statuses come from the loop, which says nothing while it executes a large partial block. |
| A one-byte pulse every 25 ms, from the proposer and its successor only, sent beside the loop | Chosen (1a360c3). The silence is 231 ms in the median of eight drills, and 252 at worst. |

The timeout for progress had to answer two questions at once: is the proposer alive, and is it getting on? The first needs a short wait and the second a long one,
so no value suited both. Pulses answer the first, and the 230 ms remain only for the second. The wait for a pulse follows the lateness that pulses have lately had,
so it needs no tuning for a lossy network. [Consensus](../docs/consensus.md#failover) has the rules.

Later drills showed a median of 286 ms, which I took for a regression. It was chance. A seed gives either about 215 or about 290 ms, and the median of eight falls on either side.
Over 40 seeds it is 217 at 1a360c3 and 231 at 6280efd, and the worst is 295 and 291.

A silent death still costs about 90 ms more than a closed connection (231 against 140 ms of silence). That is the price of letting three pulses in a row be lost.

## What went wrong

Pulses and statuses have no parity, and appends do. So a full link dropped the first two and delivered the third, and seed 154 of the `lossy` weather
deposed a proposer whose partial blocks were arriving. An append now counts as a sign of life too.

## The timers, before and after

These are the fixed waits that decide a change of proposer, or a request for missed entries.

| at 2e989bc | now |
|---|---|
| `patience`, 230 ms without progress | `progressTimeout`, the same |
| `backoff`, 200 ms more for each failed round | `progressTimeout` again, and only for failovers that the validator took part in |
| `rollCall`, 200 ms for the others' reports | each peer's measured round trip, plus the tolerance |
| `orderPatience`, 50 ms for an earlier entry | `reorderTime`, 25 ms, which also paces the repeats of vote requests and appends |
| `lagPatience`, 350 ms before history is fetched | `progressTimeout` |
| | `PulseInterval`, 25 ms. The tolerance is at least three of them. |

So five became three. The first version of the repeats had added three more (`voteRepeat`, `appendLag` and `closingPatience`), which are gone too.
The limits for a parked append (1 s) and for liveness (300 ms and 1 s) are as they were.

`Core` gave up catching up, liveness and time to the packages `catchup` and `membership`, which have their own tests. The election, the poll of a round, the inbox and the rules of rejoining are types that are tested without a `Core`.
It has not become small: it had 121 methods, and has over 150, because repair, epochs and forks were added meanwhile.
