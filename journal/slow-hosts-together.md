# Slow hosts: the changes together

> Area: clients. Stalling hosts cost 7 to 15% of the p99, and quiet ones pay for that in processor time.

[Two parents](two-parents.md), [validators that limp](limping-validators.md), [clients at two nodes](listening-at-two-nodes.md) and [executing ahead](executing-ahead.md) were each measured alone, and mostly on busy machines.
This is their sum, at 1e5f0f2f against 01de7036. The two ran in turn on 32 EPYC cores, each with its own load, and with a seed that nobody had tried:

    kestrel bench --validators 5 --readers 10 --regions --accounts 1000000 --rate 60000 --duration 20s \
        --mix retail --bursts 2500/1s --busy-shop 0.3 --clients shipped --seed 8231

Each then ran again while a script stopped r0 to r4 for 55% of their time, v1 for 50% and v3 for 30%, about 10 ms at once.

| | 01de7036 | 1e5f0f2f |
|---|---|---|
| quiet: median | 164 / 161 / 159 | 141 / 137 / 135 |
| quiet: p99 | 251 / 248 / 242 | 229 / 224 / 218 |
| stalled: median | 194 / 198 / 196 | 155 / 154 / 154 |
| stalled: p99 | 445 / 438 / 851 | 244 / 243 / 250 |
| stalled: violations | 0 / 0 / 1,524 needless refusals | 0 |
| quiet: a validator's µs a payment | 37.4 / 35.2 / 34.7 | 41.2 / 40.5 / 39.7 |
| quiet: a read node's | 7.8 / 7.3 / 7.1 | 10.2 / 10.0 / 9.8 |

The stalls cost 7 to 15% of the p99, against an aim of 20. The host stole 1.2 to 4.7% in the new program's runs. The old one does not report that.

**What this does not show.** Only one choice of hosts was stalled. The new load also lists a neighbour as each shop's second node, which the old did not, so part of the gain is that setting's.
A validator uses about 14% more processor time, and a read node 37% more. Version 5's rules, the commitment to slices, executing ahead and the second parent all add to that, and it was not divided among them.
