# Capacity is speed while busy

> Area: speed. Capacity is speed while busy, not throughput; and a backlog delays payments instead of losing them. Both gates were built.

**The problem.** [The first gate](overload.md) took the rate that the chain carried during a backlog for its capacity. After a fault that rate is near zero for
other reasons, the gate's own limit then keeps it low, and it took seconds to probe back up. Six special cases tried to tell a fault from an overload.
And under a fourfold flood the slowest verdict still took 1.7 to 2.4 s.

**The change** (c725a3c; the old gate is in 7ce3351). Each stage divides the payments that it handled by the time that it was busy. A fault starves a stage of work but
does not slow it, so the figure survives, and the gate needs no memory. The special cases went.

**That alone was much worse.** A trace of every validator, each 20 ms, showed why, and also why the old one had been late. These are single runs of 4 to 8 s on a
32-core Xeon, with 40 validators in five regions offered 56,000/s.

| step | final a second | dropped | slowest verdict, ms |
|---|---|---|---|
| the old gate | 14,391 | 159 | 2,274 |
| measured capacity | 13,544 | 1,753 | 8,420 |
| awaited sub-blocks pass the queue; a busy proposer closes late and is waited for; a quicker gate | 16,824 | 0 | 2,215 |
| a backlog counts three times under strain | 15,948 | 0 | 1,335 |
| instead: trust in the capacity is learnt in a flood, and one thread keeps its priority (70,000/s offered) | 17,112 | 0 | 994 |

The chain had been standing still for over a second at a time with every processor busy. A proposer's own sub-blocks wait in no queue, so each partial block named
something at the very end of every follower's queue. Followers took the delay for a dead proposer and replaced it. No gate could have cured that.

**Timed alternately** on a 32-core EPYC, offered 52,000/s for 20 s:

| | final a second | dropped | slowest verdict, ms |
|---|---|---|---|
| old, 7ce3351 | 15,127 / 15,009 / 17,839 | 0 / 113 / 0 | 2,470 / 1,854 / 2,018 |
| new, 515362a | 12,330 / 14,543 / 14,393 | 0 / 0 / 407 | 1,297 / 1,025 / 1,128 |

So short queues cost about a seventh of the throughput in a flood. We pay that: an accepted payment is a promise, and a refused one is not.
The 407 were about one batch of checks. A starved thread can hold a batch while later ones finish, and after 200 ms the proposer skipped the gap in the lane. A test showed that
this loses the batch. Now it waits (bc8c1bf), and the six floods that followed on such machines dropped nothing. But their slowest verdicts took 1.8 to 2.2 s, at 56,000/s on
machines that finalized only 10,900 to 12,600. Whether the waiting or the slower machines cost that was not separated.

**Wrong guesses.**

- *That strictness could follow from refusing.* It kept itself going: near capacity, one hiccup limited the chain for good. At 14,000/s it refused 28,000 to 37,000 purchases
  where the old gate refused 0 to 18,000. An independent review found the loop. It was also steep enough to oscillate.
- *That a lower priority is free.* It cut the slowest verdict by a third, but when 50 read nodes started on the same machine they starved the checks, and the silence went
  from 650 ms to as much as 1,561. Hence the one thread at full priority: 530 to 645.
- *That a validator must act on its own backlog before its peers can report theirs.* Sending a status at once when the backlog rises did as well, without letting one slow validator close its lane.
- *That the refusals after an outage were the gate's mistake.* Most are not. Wallets that waited 4 s return within half a second, at up to 270,000 sends a second.

**Whose demand to believe.** Believing every lane let one liar hold an honest lane at 7,000/s to 5,500, of a capacity of 10,000. Counting the highest claim as the second highest
let two hot lanes hide each other: a backlog of 251 to 281 ms where it had been 27. So the highest counts only once there is a backlog, and towards the ceiling each claim counts up to half of it.
While there is a backlog a liar can still cut a lane at 6,000/s to 4,546. Independent reviews measured these on the gate alone.

**Left as it is.** That returning crowd is refused like any flood, for up to 4 s, and some refusals come when its demand has already fallen. Holding it at the door for a
second instead might serve it better. On one shared machine, refusing 40,000 requests a second takes processors from the chain.

## The first 200 ms of a flood

**The problem.** On the 32-core EPYC, 56,000/s still gave verdicts of up to 2.4 s. A trace of 105c537 showed that all those over 1.5 s had been accepted in the flood's first second, the worst in its first 100 ms.
The gates closed after about 200 ms, with 13,500 payments admitted, which is over a second's work. Until then the pace came only from batches that had finished, and those were
the ones that had had a processor: it said 30,000 to 50,000 a second where the truth was 12,000.

**The change** (27006b5). The time spent on unfinished batches counts too, while more work waits than the pace was measured on. And a flood may keep a backlog of 100 ms instead of 60,
which had left two to three processors idle. Timed alternately on the EPYC, for 20 s, in three sittings:

| | final a second | slowest verdict, ms | refused at 14,000/s |
|---|---|---|---|
| before, 126af9b | 10,685 / 11,916 / 11,382 / 7,241 | 1,603 / 1,693 / 1,610 / 3,136 | 1,089 / 0 / 0 / 64,173 |
| always counting them, a08f4b4 | 12,165 / 12,128 / 13,689 / 9,665 | 1,224 / 1,127 / 1,045 / 2,069 | 2,990 / 2,360 / 20,373 / 28,311 |
| before | 9,355 / 12,321 / 14,666 | 1,992 / 1,374 / 1,185 | 8,555 / 848 / 0 / 0 / 0 / 0 |
| 27006b5 | 12,464 / 13,676 / 13,195 | 1,221 / 1,299 / 1,275 | 925 / 574 / 0 / 0 / 32 / 0 |
| before | 11,124 / 12,783 / 12,062 / 12,488 | 1,975 / 1,171 / 1,536 / 1,645 | |
| 27006b5 | 11,233 / 13,472 / 12,106 / 13,788 | 1,759 / 1,098 / 1,174 / 1,042 | |

None dropped anything or had a violation. Always counting them refused more at the margin, hence the condition. The second sitting settled nothing, so the third was added. Over both, 27006b5 was quicker in six pairs
of seven, and the median went from 1,536 to 1,221, but the ranges overlap: the host withheld from 1 to over 250 processor-seconds in a round, and the worst runs go with that.
At 5,000/s the paid p99 was 190 / 188 / 193 against 192 / 197 / 195. Separate hosts were not measured again.

**Wrong guesses**, in floods of 6 s, where 105c537 took 1,332 to 1,634.

- *That the thread at full priority should redo a starved batch after 50 ms.* It checked a fifth of the signatures twice, and took 1,462 to 1,963.
- *That the checks should give way less*, by 4 steps of priority instead of 10. A tenth more became final, but verdicts took 1,934 to 2,156, and stayed late for seconds.
- Smaller batches, telling peers at once of a rise in demand, and closing the gate with no burst in hand added nothing that could be told from noise. One such run, starved by the host, dropped 29.

**Left as it is.** At the margin one validator can be starved while the chain has room. If its lock gets 900 ms old, or it hears no majority for 300 ms, it refuses as cut off, and the checker
counts that against promise 9 because no fault explains it. The trace showed such a lag in floods; which of the two caused the 114 refusals at 15,000/s was not caught. Calling it overload would
satisfy the checker, but would keep wallets waiting at the one lane that they should leave.
