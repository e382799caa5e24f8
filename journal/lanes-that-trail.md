# Lanes that trail, and other needless refusals

> Area: speed. A lane stays open while the chain runs ahead of its validator. A receiver's stall is no queue, and full links keep a gateway in its lane.

Each of these was traced before anything was changed. Real runs are from a busy machine unless they say otherwise.

## A validator that trails the chain

**Problem.** Forty validators on shared hosts refused 6,269 and 23,746 sends as `cut_off`, far within the capacity. Seed 32 of `overload-sites` refused in 13 of 24 draws of its dice, and so did seed 82 of `overload-execution`.

**Trace.** All came from a validator that had fallen behind. On the hosts its loop ran at about the chain's speed, so it stayed 1.5 to 17 s back, while its own sub-blocks reached the others within 22 ms.
In the simulator its history came through one pair of sites' link, hardly faster than the chain grew. A lane closed 900 ms after its *own* last lock.

| `overload-sites`, seed 32 | draws that refuse |
|---|---|
| before | 13 of 24 |
| history always in brief | 13 of 24 |
| no sub-blocks for a peer that is 8, or 6, partial blocks behind | 9 and 11 of 16 |
| 6, or 4, and no rest for a full link | 11 and 10 of 16 |
| **the lane goes by a majority's locks** | 0 of 40 |

So our first guess, that it must catch up sooner, was wrong: it need not have caught up at all. Each partial block is due at least a beat after its parent, so the seqs in the statuses date the locks that it lacks, without a new message or timer.
It says `slow`, and wallets leave without a refusal. A transfer or an act that its old state would refuse gets `behind`.

At first only a backoff kept a trailing lane closed. But some validators on thin links never back off, and seed 18 of `thin` then kept a tenth of its wallets behind that link. History fills any link, so the present lateness cannot tell the two apart:
three rules that went by it each left `thin` failing. What counts now is whether its link alone was late *as it began to trail*, with no overload in the last 3 s. Seed 32 then refused in none of 32 draws.

Of the first 100 seeds, 8 of `overload-sites` still refuse needlessly, against 36 in the record, and 1 of `overload-regions`, against 14. The one that we read had backed off.
With five real validators at 12,000 retail payments a second, one of them stopped for 94% of its time, two runs had 412 and 27 refusals before and none after. Nothing was dropped.

Two of those 40 draws then showed a needless revocation. Both were a deposed proposer's last proposal, which it had shown to nobody. The count, and its alert, now leave those out.

## A receiver's stall

With all hosts stalling, a probe's tail took whole round trips: it waited for a congestion window that the receiver's stalls had cut. The lane then knew of no room, and refused a burst.
The queueing delay now ends at the kernel's timestamp. Of 8 simulated seeds 6 refused before, and of 24 none after. A hypervisor that stops the kernel too is not covered, and the simulator does not model that.
In 7 of the 24 a proposer was replaced. In the three that we read, it had stopped for over 100 ms within half a second of the stalls' beginning.

## Squeezed regions

We suspected the second parent. But bytes across the squeezed links, counted by who sent them, put read nodes at 3%, and wallets at 41%, in the old build as in the new.
A refused gateway moved to a lane in another region, since only full *machines* said `chain_full`. Now full links do too. So the fall from 48 to 37% is still unexplained, and no longer matters.

| carried, % of the capacity | before | after |
|---|---|---|
| `regions-squeezed`, seeds 1 to 6 | 30, 39, 38, 26, 42, 44 | 97, 82, 77, 83, 96, 103 |
| 15 validators behind 16 Mbit/s | 11, 10, 10 | 30, 31, 27, 29 |

The first row has the changes above too, and the second this one alone. The capacity is an estimate. **Fuller links cost time:** seed 2 had 15,020 late verdicts, of up to 2.0 s, and none had any before.

## Purchases that a rush left unanswered

Three of six rushes left 1,417, 29 and 2. None of them had been sent, and all were from the rush's first second. Repeats of refused purchases kept the gateway's connection full, and a purchase that found no room looked again only twice a second.
A repeat now gets half of a slow connection's room. Six more rushes left 94 in one, and none in the others. Those 94 were not traced.
We could not confirm that fewer are paid than under 01de7036: it paid 259 to 360 thousand in six runs on a quiet machine, and 43d903e4 314 to 343.

## After a power cut

Nine real validators on four cores, of which five return, refuse as forty do on 32. The traces showed three causes:

- The crowd needed 700 ms, and was held for 500. For 3 s after a halt the hold is now 850.
- It came in one clump. The long pause followed only a refusal, but about half of the purchases end each round at a dead node, and those tried every 400 ms.
- Busy peers acknowledged a lane's first sub-blocks late, and it concluded that its link carried 600 payments a second. Their backlog is now taken off that delay.

| runs with sends refused as `overloaded` | |
|---|---|
| before | 2 of 5 |
| the longer hold | 3 of 9 |
| and the pauses | 2 of 6 |
| and the backlog | 1 of 6, with the machines full |

The machine's load varied more between those rows than the changes explain, so they show little.
Forty validators on 32 cores ran `majority-returns.json`, cut to 16 s, three times. Two runs passed `--strict`. The third, whose host withheld 120 processor seconds, refused 1,830 sends. Its wallets are the plain ones, which the pauses do not reach.

## Still open

- From 3 s after a rush of five times the capacity, the worst second's p99 was 1,056, 851 and 798 ms. Keeping a purchase that began after the rush out of the crowd gave 5,896, 948 and 584.
  The commit "admission: try keeping a purchase that follows a rush out of its crowd" has that, and the next removes it. Two of these six runs broke a promise, one with 422 late verdicts. A run of 01de7036 had some too.
- `shrink` 8 has no UDP. TCP's timeouts after the shrinking take 3 of its 5 s, so it carries under half.
- A lane whose limit had outgrown its demand went on refusing, since each chance burst renewed that mode. It now holds those. Of 40 seeds of `shrink`, 2 refuse late against 4, and with short queues 10 against 13.
