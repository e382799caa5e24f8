# Mending the brakes

> Area: speed. Crowds after a halt or a rush are spread and paced. Small MTUs and floods of questions get fewer payments refused. For longer routes and slow syncs that is unproven.

Four replacements of admission had lost to it, so its faults were traced and mended one by one. Real runs are from a busy machine unless they say otherwise.

## Named states

`Limiter` had five deadlines and two flags. They are now a mode, a cause and a touch. All 120 simulated runs of ten kinds kept their traces.

## After a power cut

**Trace.** Forty real validators at 5,000 a second carried about 38,000 a second after the halt. But the wallets of six seconds all returned within half a second, most of them to three or four lanes.
Those held up to 4,900 payments, and refused them all at 500 ms, just as the queues had emptied. A wallet's pause was at most 600 ms, however long the halt.

A refused purchase now pauses for half the time that it has been failing, within a third of its remaining life. That costs the longest waiters about a second: their p99 rose from 6.7 to 6.9 s to 7.7 to 7.8, in three simulated seeds.
Our first version did the same to a gateway's purchases, and broke the test that has them paid within 700 ms. They take turns as before, so a large gateway still returns at once.

**That is not enough on real processes.** On a quiet machine, with `majority-returns.json` shortened to 15 and 17 s, 4,435, 8,042 and 7,934 sends were refused as `overloaded` before, and 16,009, 0 and 7,191 after.
So two runs of three still fail `--strict`, and in those over 1% of the purchases were never paid. Other changes came between the two builds, and the later runs were not traced.

At 100,000 a second the simulated bottleneck is the uplinks of the 21 validators, and the crowd needs most of its life to be served. The lanes took it for a rush's crowd, which yields to new purchases and is told to wait for seconds.
Purchases that have waited out a halt now do neither. A model at a tenth of the scale has 20 validators on 50 Mbit/s, 10,000 a second, and an outage of 3 s:

| | purchases never paid, by seed |
|---|---|
| before | 2,168, 1,320, 5,924, 14. The third also had 530 drops without an excuse. |
| longer pauses alone, on an earlier build | 2,042, 1,272, 551 |
| and a pace for every crowd, as below | 124, 2,792, 6,420 |
| and those from before the halt go first | 83, 885, 5, 39 |
| **and no pace for 10 s after a halt** | 83, 4, 8, 4 |

At full scale one seed left 83,926 purchases unpaid before, in 16 s of load, and 1,038 after, in 13 s. Neither had a drop without an excuse.

## After a rush

**Trace.** The crowd got in whenever the backlog was under 50 ms. But a chain that is 99% busy has a backlog of only 20 to 50 ms, which is enough for a sub-block to miss its beat.
And lanes that refused only the crowd called themselves full, so all lanes cut one sub-block a beat in place of two.

Ten simulated validators carry 5,000 a second, and get twice or four times that for 12 s, and 1,200 afterwards. Each cell has two seeds.

| | worst p99 from 3 s after the rush, ms: twice; four times | never paid, thousands |
|---|---|---|
| before | 326, 334; 376, 372 | 34; 149 |
| [the earlier pace](after-a-rush.md), by 70% of the rush's rate | 320, 320; 319, 327 | 35; 150 |
| a pace towards a backlog of 65 ms | 326, 331; 325, 331 | 34; 149 |
| towards 25 ms | 314, 306; 314, 306 | 43; 161 |
| not calling itself full, alone | 315, 318; 349, 346 | 34; 151 |
| both, towards 30 ms | 299, 277; 291, 284 | 39; 154 |
| **both, towards 25 ms, on a later build** | 343, 276; 282, 290 | 40; 159 |

**The price is purchases:** 6,000 to 10,000 more of the refused ones expire, and 13% more in `flood-uneven`. An earlier pace was removed for that. It is back because a shopper who has been refused for seconds has probably left, and the next one has not.

**Real processes miss the 3 s.** Three validators with one core each, on a quiet machine, carry about 20,000 a second. They got a rush of 10 s, and 5,000 a second afterwards. Other changes came between the builds.

| the rush | worst p99 from 3 s after it, ms: before | after | `dropped` in the report: before | after |
|---|---|---|---|---|
| 48,000 | 633, 490, 4,984 | 433, 416, 1,081 | 0 | 0 |
| 96,000 | 8,726, 7,616, 6,490 | 7,030, 1,713, 494 | 0 | **20, 19,569,** 0 |

**We took those for accepted sends, and blamed the lanes' longer opening.** But the report also calls a purchase `dropped` if it expired without any acceptance or refusal. That run's logs are gone, so we repeated it with the guard below.
It gave 63, 7, 24, 5,609, 0 and 0, against six zeros before, and `check` found no dropped acceptance in the run with 7. Six more runs of each build counted the two kinds apart:

| a rush of 96,000, six runs | 70c44d19 | 94cc5b63 |
|---|---|---|
| accepted sends that were dropped | 0 | 0 |
| purchases that expired without an acceptance or a refusal | 0 | **249, 200, 1,390, 17, 4,430, 1** |
| purchases paid, thousands of 1,010 | 256 to 316 | **238 to 272** |
| worst p99 from 3 s after it, ms | 6,387 to 9,415 | 546, 586, 648, 755, 6,809, 6,891 |

Two networks ran at once, on 16 cores each, and the host delayed the later build's runs more. The command was `scripts/overload --rate 5000 --surges 2s-12s=96000 --duration 20s`, with `SEED=11` and slow signatures.
So nothing was taken out. Why those purchases got no answer was not traced. A wallet that finds every connection backed up sends nothing, which would look like this.

One wrong guess: the pace first grew by an even share of the chain's throughput. At 100,000 a second, with the crowd at a few lanes, it then refused 50,000 sends a second on an idle chain. It now grows with its own lane's rate too.
We did not limit the wallets' repeats. A pause of up to 6.75 s puts even a single repeat beyond the 3 s.

## Where braking cannot help

Five real validators, 10 ms apart, carry 1,000 payments a second. The fault lasts 5 s, in which about 6,250 are sent.

| all one-way delays grow to 110 ms | refused |
|---|---|
| before, in an earlier review | 2,433 |
| a level delay is a longer route | 0, 365, 338, 249, 1,209 |
| **and no backoff before the others' news, and lanes open through a far failover** | 163, 0, 0 |

Lateness goes by the quickest heartbeat of one or two seconds, so a new route was a queue for that long, and the estimates took another second to grow back.
[An earlier rule](bugs/full-link-taken-for-longer-route.md) excused any delay that heartbeats shared, and lost payments. This one needs the delay to be level, which a queue on the beat is not.
At first it applied to each peer alone. A proposer then stopped fetching from others what one slow link held, so half of the peers must now show it.
Meanwhile every validator blamed its own link and closed its lane, because the others' reports were delayed too. It now waits 240 ms for those.

| every sync takes 350 ms | refused | late verdicts |
|---|---|---|
| before, in an earlier review | 1,906 | 274 |
| such a sync is overhead, and shows in the average at once | 2,093, 1,827, 2,173, all as `cut_off` | 678, 560, 340 |
| **and lanes stay open for up to a second longer** | 0, 0 | 740, 742 |

The disk's meter learned its overhead only from empty syncs, which a slow disk never has. So it took 350 ms for the time of 100 payments. It now also compares syncs of different sizes, and a slow one with quick ones of its size.
That only renamed the refusals. Locks are up to 800 ms old on such disks, so one handover, or one write that needs three syncs, closed every lane.
At first the lanes stayed open whenever syncs or round trips seemed long. Queues make them seem so, and seed 8 of `shrink` dropped a sub-block for that. Now nothing must show load.
**The tables' last rows are from before that guard, and no longer hold.** With it, slow syncs had 953, 1,682, 4,275, 1,533 and 855 refusals, and longer routes 559, 368, 3,983, 1,991 and 0.
The machine was overloaded, and the two worst runs had no idle time. The last four runs of each dropped nothing. So the gain over the first rows is unproven on real processes.
**The payments that get in on such disks can have late verdicts,** by up to 700 ms. In `hot-lane-disks` the slowest verdict rose from 984 to 1,074 ms.

## Links that lose large packets

Datagrams had 1,350 bytes and TCP's packets 1,200, so under a lower limit nothing passed until TCP had been dialled again with small ones. A message that has lost two packets and delivered none is now sent again in packets of 576 bytes.
Three simulated seeds and one real run had no drop and no late verdict. Our first rule used small packets after any lost probe, which tripled the packets on a path that was merely lossy.
The previous release cannot read them, and its hello has no room for a flag. So the serial number of the TLS certificate says who can.

## Floods of questions

Three validators shared two cores, at 1,000 payments a second. Two of them were each asked for their status by 64 connections, as fast as they answered.

| | answers a second, each | worst second's p99 of 'paid', ms | sends refused |
|---|---|---|---|
| no flood | | 117 | 0 |
| before | 47,000 | 1,672 | 402 |
| an eighth of the processors for such connections | 9,800 | 249, and under 140 in five of the eight seconds | 0 |

The flood was far within its source's rate. The harm is Go's scheduler, which gives each busy connection a time slice before a vote. A refusal costs as much as an answer, so the questions wait instead.
A flood from very many connections, each under 50 questions a second, is bounded only by the sources' rates.

## A gateway that has fallen behind

This is from reading, and from a test. An expired send needs a look-up in history, and counted as 21 sends. So a gateway got rid of them at 24,000 a second, and its new sends were `rate_limited` meanwhile. With more new ones than that, it never caught up.
The look-up is now paid for as a question, and skipped if that half of the rate is spent, or the connection is backed up. The run that showed the collapse was not repeated.

## Not mended

- **`regions-squeezed` may carry less,** and `region-thin` may be slower. See [below](#two-simulated-kinds).
- **The first refusals still take 500 ms.** At 300 ms an overload looks like the crowd after a halt, and like a longer route, and both need the full hold.
- **Uplinks of 0.4 Mbit/s** still make verdicts late, and so does a validator that rejoins on slow disks. Neither was traced.

## Two simulated kinds

Two seeds had suggested that both were worse, and one had 1,756 late verdicts. We ran more, and switched parts off. Only seed 2 of 84f22e87 had late verdicts again, 1,708 of them. Seed 5 of 70c44d19 dropped 111 payments without an excuse.

| by seed, from 1 | `regions-squeezed`: carried, % | `region-thin`: p99, s |
|---|---|---|
| the recorded scorecard | 24, 42, 23 | 2.1, 2.4, 1.6 |
| 70c44d19 | 58, 36, 58, 51, 41, 42 | 2.7, 1.9, 1.2 |
| bdc5167d, with most of these mends | 57, 40, 52 | |
| 1ca07ced, with two parents | 51, 25, 54 | |
| 84f22e87, with the wallets' new rules | 51, 27, 37 | |
| 94cc5b63 | 30, 40, 38, 27, 42, 44 | 6.5, 2.8, 1.1, 1.7, 2.5, 2.3 |
| without the longer opening, level delays, the wait for news and the longer hold | 36, 40, 38 | 4.8, 1.9, 1.1 |
| without the pace and the rules for a halt | 32, 40, 38 | |
| without stalls and limping | 30, 47, 38 | 6.5, 3.5, 1.0 |

The mean of six seeds fell from 48% to 37%. No part brings it back, so none was taken out. The fall seems to come with the two parents and the wallets' rules, but three seeds cannot settle that.
In both builds seed 1 of `region-thin` revokes about 2,000 payments.

## What was open at commit 55fcbc4c

Validators fail and return at that load. Some thousands of sends are refused needlessly, and go through another lane. Shown by `hosts/process-faults.json`.

All validators lose power. Blocks are final soon after a majority's return, but the retries can then overload the chain, above all a gateway's. At 5,000 a second, one real run of three refused 1,830 sends, on a starved host. At a simulated 100,000 a second, lanes refuse for about ten seconds, and a thousand purchases expire. Shown by `majority-returns.json`, `hosts/majority-returns.json`.

19 of 40 validators vanish or are cut off, and return, all on one machine. Lanes refuse for seconds after the return. Verdicts take up to 2.7 s, and some accepted payments can be dropped. Shown by `many-vanish.json`, `scripts/test strict`.
