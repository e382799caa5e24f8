# What version 5 and anchors cost

> Area: speed. Proofs of absence, fences, capped refunds and anchors, timed against 0.3.0, and the growth of processor time by part.

Version 5 adds work to every validator: fingerprints for proofs of absence, a look-up for fences, and evidence for refunds. Anchors add a sync to each vote.
The aim was that the ledger's parts together add at most 1 µs to a retail payment.

## Each part by itself

These come from benchmarks of the ledger on a busy machine. Each part's own entry has the method.

| part | µs for a retail payment |
|---|---|
| [proofs of absence](proofs-of-absence.md) | 0.06 to 0.29, off the voting loop |
| [fences](fences.md) | 0.18 to 0.38 |
| [the cap on refunds](capping-refunds.md) | 0.31, or 0.64 if every refund brings a proof |

Their sum is 0.6 to 1.3 µs, so the aim is not shown to be met.

## Together

`kestrel bench` ran on 32 otherwise idle cores of an AMD EPYC, with 01de7036 and 663b10f8 in turn. Both rows have
`--validators 4 --readers 4 --regions --accounts 1000000 --bursts 2500/1s --busy-shop 0.3 --seed 23`. No run had a violation, a refusal or a drop.

| | | 01de7036 | 663b10f8 |
|---|---|---|---|
| `--rate 80000 --duration 12s` | p99 of 'paid', ms | 197, 194, 193 | 191, 192, 192 |
| | a validator's µs a payment | 33.2, 29.8, 29.6 | 29.0, 30.5, 31.5 |
| `--rate 50000 --duration 15s --mix retail --clients shipped` | p99 of 'paid', ms | 205, 207, 206 | 207, 213, 218 |
| | its slowest lane | 211, 218, 226 | 212, 220, 232 |
| | a validator's µs a payment | 37.4, 36.9, 38.2 | 37.1, 39.6, 41.6 |
| | a read node's | 7.5, 7.3, 7.7 | 8.1, 8.7, 8.9 |

The plain mix has not moved. **The retail mix is about 7 ms slower at the median of the p99s, and costs a validator about 2 µs more,** and a read node 1.2.
With four validators, each is also the lane of a quarter of the refunds, which have grown from 222 bytes to over 1,000. We did not trace how much of the 2 µs that is.
The first run of 01de7036 waited 36 s for its host's processors in all, and the last of 663b10f8 12 s. The others waited about 1 s.

A request's nonce and a refund's fence came later. The loads make no nonces, so no benchmark shows their cost.

## Divided

By 58b990f6 a validator had grown by 12 to 15% and a read node by about 40%. `perf` sampled both programs twice, in turn, on six cores of a busy EPYC:

    kestrel bench --validators 3 --readers 3 --accounts 1000000 --rate 25000 --duration 26s --mix retail --busy-shop 0.3 --seed 5

Each stack was given to the first part that it matched. The figures are µs a payment beyond 01de7036, in the two pairs. The second has [trials that guess](merging-beside-execution.md#smaller-changes).

| part | validator | read node | its cause |
|---|---|---|---|
| fences, cancelled requests and refunds | 0.8, 0.5 | 0.8, 0.5 | version 5 |
| the other trials, previews, and executing in order | 0.8, 1.3 | 0.8, 1.0 | version 5's longer terms and its fences' records, and the short runs of executing ahead. These were not told apart. |
| tries for absence | 0.2, 0.2 | 0.2, 0.2 | version 5 |
| state roots | 0, 0.2 | 0.3, 0.2 | not traced |
| the commitment to slices | 0.4, 0.4 | 0.4, 0.4 | slices |
| links, the relay and subscribers | | 0.7, 0.9 | executing ahead sends several messages for each partial block, and two parents send each twice, by reading |
| the loop, packets and the disk | 1.2, 0.9 | | plans and anchors, by reading |
| all else | 1.8, 0.7 | 0.7, 0.6 | Signatures, whose code is the same, differed by 0.4 and 0.8. That is the size of the noise. |
| **all** | 5.2 on 35.5, 4.2 on 34.8 | 3.9 on 10.1, 3.7 on 8.8 | |

No part is large, and only 0.3 µs was won back. On 40 hosts a validator took 13 µs for a plain payment and 26 for a retail one, against aims of 10 and 17.
Signatures are 5 to 6 of those. Executing a retail payment is 5.9, of which roughly 2.3 are cache misses, and the rest has no function above 5%. So 17 needs cheaper signatures, or rules that read fewer records.
