# Overloads and halts on hosts

> Area: speed. What the rules for held payments and lagging lanes do at full size.

## The questions

One machine cannot offer forty validators three times their capacity, nor steal their time as shared hosts do. So only hosts can answer these:
does retail at 100,000 a second pass the strict check when the Go client pays a tenth? Does an overload drop accepted payments, and end with its cause? What do a halt of 20 s and a power cut cost?
The smallest set has a host for each of 40 validators and ten read nodes, and 20 for the load.

    kestrel hosts plan run1 --hosts hosts.txt --scenario scenarios/hosts/NAME.json --map maps/north-america.json --distances real --network-faults real --patience 10s --go-client-percent 10

The hosts had eight EPYC cores, with IFMA where we looked, and the rest was as in [the earlier runs](no-node-stays-behind.md). The Go client pays only the purchases that suit it, which made 8% of all.
f1d2b44e has the holds for lag and each payment's own deadline. 034a6887 adds the brake for seals, and drops the signatures' low priority. No release ran beside them. [results/hosts](results/hosts) has the reports.

## Retail at 100,000 a second

| | the median host lost; the worst | 'paid': median; p99 | the worst site | a validator's µs; a read node's | sends refused | the strict check |
|---|---|---|---|---|---|---|
| f1d2b44e | 4%; 55% | 126; 213 | 224 | 22.7; 10.9 | 14 | 14 `behind`, at a validator that lost 43% |
| 034a6887 | 1%; 52% | 121; 202 | 212 | 21.6; 9.5 | 0 | not made: no host had copied the last five blocks |
| | 1%; 53% | 119; 201 | 207 | 22.0; 9.8 | 0 | passed |
| | 1%; 52% | 118; 198 | 210 | 22.0; 9.7 | 0 | passed |

The limit is 85 ms at the median and 165 at p99, so the p99 is 1.2 times that. Half of the validators showed a partial block 20 ms after its beat, 90% after 41, and the last after 217. That was one host, which lost 34% of its time, for 97% of the beats.
The median validator computed for 22% of its cores' time, spent 12% in the kernel and none on the disk, and otherwise waited for the next sub-block or beat.

**Two more runs of 034a6887 are spoilt.** One host of load waited ten minutes for the first one's start, probably by a wrong clock. It then sent its share to a later run's chain, and missed the second run, which we did not merge.
The first one's check has over 300,000 violations, such as `wrong_chain` and false certificates. One example of each kind was read, and all fit a host that spoke to another chain.

## Faults and overloads

Each was run once at each commit, and each failed the strict check. None had a wrong receipt, or a lost or repeated payment.

| | f1d2b44e | 034a6887 | the aim |
|---|---|---|---|
| **450,000 a second for 30 s:** accepted payments that were dropped | 0 | 0 | 0 |
| late verdicts; the slowest | 101,112; 12.7 s | 73,334; 14.5 s | 0 |
| sends that got no reply | 154 | 1,242 | 0 |
| thousands final a second, in the best 3 s; the worst | 386; 219 | 379; 212 | 85% |
| until the p99 is under 300 ms again | over 20 s | about 20 s | 3 s |
| **A halt of 20 s, at 60,000 a second:** until that p99 again | 6 s | 8 s | 3 s |
| refused sends for each purchase of the halt | 12 | 11 | 8 |
| purchases begun after the halt that failed | 0 | 0 | 0 |
| late verdicts | 209 | 559 | 0 |
| **A power cut of all, at 100,000 a second:** purchases never paid | 0 | 0 | 0 |
| the next final block; the slowest read node answers | 1.6 s; 0.7 s | 1.6 s; 0.6 s | 2 s; 3 s |
| until that p99 again | 3 s | 3 s | |
| needless refusals | 69 | 3,149 | 0 |

**The overload's load was itself overloaded:** it sent up to 18 and 22 s late at p99. So these runs cannot say how much of the late verdicts and the slow recovery is the chain's. The next run needs more hosts of load.
The reports count 1.3 and 1.0 million purchases as dropped where the check found none, beside about as many sends that were refused as expired. We did not trace that. Nor did we read the seals' age.

After the halt, the chain took its backlog at up to 280,000 a second, and refused about 90,000 sends as overloaded meanwhile.

## What the fixes cost on one machine

These are alternating runs on a 32-core machine without IFMA, with seeds 77101 to 77103. It lost up to 4% of its time, more in the runs of e9fd2e4a. All the fixes up to 5a87ea49 were timed together, and not each by itself.

    kestrel bench --validators 7 --readers 10 --regions --accounts 1000000 --mix retail --rate 50000 --bursts 2500/1s --busy-shop 0.3 --clients shipped --duration 15s
    kestrel bench --validators 40 --readers 5 --accounts 300000 --rate RATE --duration 10s

| | e9fd2e4a | 5a87ea49 |
|---|---|---|
| retail: 'paid' p99, ms | 206 / 193 / 192 | 194 / 205 / 219 |
| a validator's µs | 36.4 / 34.8 / 32.0 | 35.6 / 34.4 / 35.2 |
| a read node's | 8.8 / 8.3 / 7.3 | 8.8 / 8.4 / 8.6 |
| forty at 6,000: 'paid' p99 | 144 / 145 / 132 | 138 / 146 / 134 |
| forty at 24,000: final p99 | never / never / never | 1,414 / 1,039 / 967 |
| purchases refused | 21,527 / 23,299 / 5,359 | 648 / 0 / 0 |
| accepted and dropped | 8 / 42 / 0 | 0 / 0 / 0 |

No cost stands out from the noise. At the machine's capacity, the earlier commit dropped accepted payments in two runs of three, and the later in none.

The README's `proposer-dies.json --regions --strict` passed in three alternating runs of each commit, with new seeds. The p99 of 'paid' was 238 / 212 / 199 ms at the release 43d903e4, and 265 / 201 / 198 at 5bcc73a1. The machine lost 5% of its time in the run of 265, and at most 1.3% in the others.
