# Capacity on 40 hosts

> Area: speed. How far 40 eight-core validators go, and which step is late first.

## The question

Forty eight-core validators need ten times the cores of one machine. Up to what rate does 'paid' stay within 300 ms there, and which step is late first?

## The first sitting, at dbbe0c59

Forty validators, five hosts with two read nodes each, and ten hosts of load, all with eight virtual cores of a Zen 5, in the five built-in regions with real delays and 9,000-byte packets.
Each row is part of one run. These runs were for diagnosis, and their histories were not checked.

| offered a second | final a second | p99 of 'paid', ms |
|---|---|---|
| 25,000 | 25,000 | 224 |
| 25,000 with `--bursts 2500/1s` | 25,000 | 225 |
| 100,000 | 100,000 | 411 |
| 100,000 with those bursts | 100,000 | 1,244 |
| 175,000 | 143,000 | never |
| 250,000 | 179,000 | never |

A validator used 21 µs a payment, and only 2.5 of its cores at 100,000. So waits, and not work, were the limit.
A block's first partial block left its proposer 49 ms after the beat at the median, and the others 14 to 22 ms.
The hosts' network is a tunnel with one thread, which costs by the packet. TCP was held to 1,200-byte packets, and sent 15 times as many as UDP made calls.

## The second sitting

With the [pipeline](pipeline.md) and the [door](cost-of-a-send.md) reworked, where is the limit now, for each mix? And what does each failure cost at 100,000 a second? One machine carries a fifth of that with 40 validators.

[Performance](early-runs-of-0.2.md#forty-validators-on-separate-hosts) has the results. Each site now had four hosts of read nodes and three of load.
The first sitting had left the network's emulator switched on, so it had no jumbo packets. The two sittings therefore differ in more than the code.

- The chain now carries 243,000 a second where it carried 179,000, and waits were back at 204 ms three seconds after that rush.
- The step to 150,000 was slower than the one to 200,000, and the ramp's first seconds slower than its last. Fresh memory may explain both. We did not trace them.
- The retail mix is far slower here than on one machine, where 70,000 a second took 235 ms. Each site has one shop that gets the fee account's receipts, which is nearly the whole chain as JSON through one host. That is a guess.
- The retail run's five violations came from stopping the load 5 s after its last send. The one that we traced had been answered `dropped` after each of its earlier sends, as a capture without an open hold is.
- In the run with faults, the quoted refusals were `behind` from the restarted busiest validator, and `cut_off` around the freeze of 19.

Not run: 1,500-byte packets, four-core validators, a thin region, twice the capacity, and any repeat.

## Against the last release, on one machine

248c536e and 8f76f6f3 ran in turn, three times each, on the Zen 3.

| | 248c536e | 8f76f6f3 |
|---|---|---|
| 40 validators, 14,000 a second: refused of 168,000 | 31,999 / 23,048 / 29,162 | 0 |
| the same: a validator's µs a payment | 62 / 57 / 59 | 45 / 43 / 43 |
| 4 validators with `--regions`, 100,000 a second: p99 of 'paid', ms | 4,732 / 3,505 / 4,403 | 356 / 330 / 350 |

With 40 validators the profile is flat. On a machine with IFMA, system calls take 17%, signatures 15%, and the state root 8%.
