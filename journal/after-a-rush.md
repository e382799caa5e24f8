# An overload to its end

> Area: speed. New purchases are held, not refused, beside a returning crowd. Pacing that crowd cost too many purchases, and the shops' backlog was the load's.

Ten hosts that carry 250,000 payments a second were offered 600,000. The chain kept its rate, but the shops fell up to 26 s behind.
That could have been the read nodes, the clients or the load itself. `scripts/overload` gives each its own cores, and can slow the validators' signature checks, so that a small load is too much for them.

Unless it says otherwise, each figure here is from one run with three such validators, on a busy machine. They carry about 25,000 a second, and were offered 50,000 to 56,000.

## The backlog was the load's

The load looked at every waiting purchase in each sweep, at over a microsecond of cache misses each. So the further it fell behind, the more it had to do.

| the load, on three cores | its shops' slowest verdict | by the history | new sends were late by | repeats were late by |
|---|---|---|---|---|
| one sweeper, which rests as long as it has looked | 1.0 s | 1.0 s | 0.1 s | up to 6 s, which no figure showed |
| 16 sweepers without rest | 12.7 s | 1.0 s | 11 s | 0.4 s |
| and alarms only for when something can become due | 9.2 s | 1.0 s | 11 s | 0.8 s |
| **those alarms, and sweepers on half of the processors** | 1.2 s | 1.1 s | 0.1 s | 3.1 s, in `retry_lag_ms` |

In all four, a shop's events were timed and recorded on arrival, and handled afterwards. So the second row shows the hosts' symptom while the read node was delivering every verdict within a second.
In the third, the sweepers starved the connections' readers. Wallets then found their connections backed up, and looked for room again and again.
With the last, 40 hosts were offered 500,000 a second for 12 s. They finalized 345,000, the slowest verdict took 1,458 ms, and repeats were 65 ms late at p99.

We also tried to reserve memory in `kestrel load`. That took 8 s, and the load missed its start.

## The crowd took new purchases with it

With a load that kept up, nothing was dropped and no verdict was late. But for 8 s after a rush, over 1% of new purchases still waited for seconds.
A lane that is refusing does so at once, and the returning crowd kept it refusing. So at any hiccup a new purchase was refused too, with the crowd's pause of up to 4.5 s.

`hold` holds such a purchase as usual, if new purchases alone would need under three quarters of what the lane admits. It serves shoppers beside a bulk payer too.
`pace` also gives the crowd only what new purchases leave of 70% of the rate that the rush has shown.
These runs had ten validators on a quiet machine, which carry 28,000 a second. They were offered 130,000 for 14 s, and 6,000 afterwards.

| | p99 of new purchases in each second after the rush, ms | paid, thousands |
|---|---|---|
| neither | 482, 8,726, 8,938, 7,991, 5,642, 5,044, 3,408, 4,675, 2,951, 1,010, 242 | 522 |
| **`hold`** | never, 10,281, 1,234, 406, 429, 486, 533, 382, 366, 322, 238 | 539 |
| `hold` and `pace` | never, 9,302, 5,085, 8,656, 326, 321, 288, 289, 278, 268, 240 | 470 |

**The aim of 300 ms within 3 s is missed either way.** `pace` let about 69,000 more purchases expire on a chain with room, to save 40,000 others about 30 ms at the median and 120 at p99.
We took it out again. c8727aea has it. In the simulator's `flood-uneven`, on eight seeds, the last second's p99 was 3,202, 3,262 and 1,251 ms in the order of the rows, so `hold` alone gains nothing on very uneven hosts.
With both, eighteen kinds of thin, shrinking and overloaded runs had a miss in 82 of 720 runs, as without them.

A connection whose sends wait unread refuses them itself, with a pause of 500 ms and without `chain_full`. It now lets an overloaded lane answer first.
Purchases that tried a second lane fell from 27,458 in a rush of 10 s to 5,856 in one of 8 s. One earlier run had only 7,618, so that gain is not certain.

## What is left

- **Refusals cost goodput.** One costs about 3.5 µs, and a purchase that never gets in is sent four times. Ten validators finalized 86% of their capacity at 2.3 times that, and 77% at 4.6 times. Each of 40 has only a quarter as many to refuse.
  A pause beyond the purchase's expiry would save a send or two, but its shopper would hear of the failure seconds later.
- **The first refusals wait 500 ms.** After 100 ms at twice the capacity, what is held is 100 ms of work, exactly as in a burst that fits. Only time tells them apart.
  We considered refusing newcomers once the held exceed 500 ms of the chain's recent rate. That acts early only above about 2.5 times the capacity, and that rate is too low after a stall or a calm. We did not build it.
- **A flood spills for its first seconds.** Other lanes' p99 was over 2 s for 3 s, and then 210 to 345 ms. We take the cause to be the hold, which makes the gateway's connection look backed up before any `chain_full` has come.
  In the last runs below the harm lasted throughout, which we have not traced.
- **A read node can be flooded too.** Forwarding costs it about 8 µs a send. One with a single core, which forwarded all of a rush to two validators, fell 2.7 s behind.

## The last runs

Ten validators with one core each and slow signature checks, two read nodes and 20 cores of load, on a quiet 32-core machine. Their capacity of 28,000 a second is from one earlier ramp, on another such machine.
The histories were not checked. The load was 6,000 a second before and after a rush. The flood was 40,000 a second for 24 s, with `--bursts 1/1s@0`. "Never" means that over 1% were not paid.

| row | aim | three runs of 63cea67a |
|---|---|---|
| twice the capacity for 30 s: worst 3 s | 90% | **64 / 84 / 78%** |
| the same: mean | | 77 / 96 / 92% |
| four times: worst 3 s | 90% | **71 / 72 / 69%** |
| the same: mean | | 81 / 80 / 79% |
| slowest verdict, twice; four times | 1,500 ms | 999 / 1,028 / 1,037; 1,164 / 1,003 / 993 |
| dropped sends, and `cut_off` | none | none in all six |
| after twice: p99 under 300 ms for good, from | 3 s | **9 / 7 / 9 s** |
| after four times | 3 s | **over 11 / 11 / 10 s** |
| a step from idle to 22,400: first second's p99 | 300 ms | **382** / 272 / 265 |
| one lane's flood: other lanes' p99 | 1,000 ms | **2,231 / never / 2,350** |

## Verdicts that the load did not collect

**A paused read node.** The load's wallets take their shop's word for a verdict, and can ask only 128 questions at a time at each node. With the only read node paused for 4 s at 25,000 a second, 597 verdicts were late.
An [earlier change](tills.md#shops-that-have-fallen-behind) had stopped asking about overdue purchases. That made the check weaker, because it excuses a verdict that comes late through a paused node, and so never timed those.
The wallets now follow a validator's stream meanwhile, and every overdue purchase is asked about. The slowest verdict fell from 4,418 ms to 1,013 (`scenarios/only-reader-pauses.json`, with three validators).

**The retail mix.** A capture whose hold does not exist is dropped and sent again for seconds. Runs with `--patience 5s` stopped while such a send was open. Wallets now send nothing again in the last 2.5 s.
With holds left out on purpose, 135 acceptances had no verdict before, and none after. Why a few holds were missing on separate hosts is not proven.
Each host read its clock twice to find the start, and a few microseconds between two hosts can round a hold's expiry to another second, and so give it another id. A later fix found a larger gap of the same kind in `hosts step`. They now agree exactly.
