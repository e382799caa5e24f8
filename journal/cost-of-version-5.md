# What version 5 and anchors cost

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
