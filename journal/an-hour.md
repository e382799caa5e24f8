# An hour at 100,000 payments a second

> Area: speed. An hour at 100,000 payments a second, on separate hosts, with its histories compared by sums.

**The question for separate hosts.** Do waits, memory and files stay flat for an hour at 100,000 payments a second, and is every answer right?
[Two tries](a-countrys-accounts.md#what-went-wrong) on our 32-core machine starved beside its other work, and a quiet one can be had for only a quarter of an hour.
The smallest network that answers it has three validators and two read nodes, with two hosts of load and one that verifies the chain.

## The run

Commit c63712aa ran once, with `kestrel hosts`, `retain = "5m"`, `retain-bodies = "3m"` and the shipped clients:

    {"validators": 3, "readers": 2, "accounts": 3000000, "balance": 100000000000, "rate": 100000, "duration": "3600s"}

Validators had eight virtual cores of an AMD EPYC with AVX-512, and read nodes three. There were no distances. Neighbours took 1 to 6% of each host's time.
Of 360 million purchases, none was refused, dropped, revoked or left unanswered. 'Paid' had a p99 of 166 ms, and 'final' of 577. The slowest verdict took 814 ms.

Each pair is the most of any validator, and of any read node.

| minutes | paid p99, ms | worst second's | µs a payment | resident MiB | live heap, MiB | files | disk, MiB |
|---|---|---|---|---|---|---|---|
| 0 to 10 | 171 | 450 | 29.9, 2.5 | 1,850, 1,263 | 495, 339 | 64, 38 | 5,094, 1,882 |
| 10 to 20 | 157 | 330 | 26.5, 2.4 | 1,769, 1,145 | 512, 358 | 56, 35 | 5,247, 1,944 |
| 20 to 30 | 167 | 267 | 27.5, 2.6 | 1,790, 1,146 | 530, 371 | 57, 38 | 5,220, 1,990 |
| 30 to 40 | 164 | 250 | 28.4, 2.6 | 1,785, 1,146 | 538, 374 | 55, 38 | 5,199, 1,986 |
| 40 to 50 | 164 | 243 | 28.0, 2.7 | 1,788, 1,146 | 550, 391 | 58, 35 | 5,248, 1,980 |
| 50 to 60 | 169 | 253 | 27.3, 2.6 | 1,786, 1,147 | 556, 389 | 54, 38 | 5,164, 1,978 |

Two seconds of the 3,600 had a p99 over 300 ms. In the first, 16 s after the start, a validator took over from the proposer. We did not trace why.

The nodes reserved their memory, so the resident size would hide a small leak. The live heap is the least that was allocated in each row's last five minutes.
It **rises by 1.2 MiB a minute**. The mix opens up to 60,000 accounts a minute, which would explain twice that.

## Checking 360 million purchases

**`kestrel check` did not judge this run.** Its histories would take about 150 GB, and the checker 36 GB of memory. Two things were done while it ran instead, by a program that is not in the repository.

- The code of `kestrel verify` followed the chain from its genesis. It checked 362,787,605 signed payments, with their outcomes, 37,989 certificates and 7,597 state roots. Resends account for those beyond 360 million.
- The loads' histories were read as they were written, and reduced to sums of hashes: one of the acceptances that named each sub-block, and one of the receipts that shops saw in each partial block.

Every sum equalled the chain's. No stream had a gap, and all 72,304 positions that clients were told of are in the chain. The 1,919 balances that they were told for a 64th of the accounts were right.
In a rehearsal, the comparison failed when one load was left out.

That is weaker than the check in two ways. `verify` executes with the nodes' own ledger, and not with the model. And the answers to look-ups and to resends were held only to their positions.
