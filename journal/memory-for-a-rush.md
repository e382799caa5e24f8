# Can a node have its reserve without a setting?

> Area: speed. The reserve stays a setting, since taking it once a rush has begun does harm. Both were built.

**The problem.** [`reserve-memory`](the-slowest-percent.md#the-reserve) is off by default, and a sudden rush is much slower without it.
Five validators in regions, on one 32-core Zen 3, went from idle to 100,000 a second of the retail mix with bursts, for 10 s. These are single runs of 8eab6d85.

| | p50 and p99 of 'paid', ms | a validator's page faults a second | the proposer's execution, ms |
|---|---|---|---|
| with the reserve | 215, 409 | 420 | 17 |
| without it | 363, 699 | 36,725 | 32 |

**What we tried.** Commit b6600f84 took a reserve once five partial blocks in a row showed 40,000 payments a second. It sized that for the rate, and left half of the host's free memory.

It was far worse than no reserve. One validator and one read node took 60,000 a second on eight cores of a busy virtual machine, once each:

| | p99 of 'paid', ms | median in the load's second second | median sync then | a validator's MiB |
|---|---|---|---|---|
| no reserve | 230 | 133 | 9 | 980 |
| taken in the rush | 3,096 | 761 | 75 | 1,754 |

The validator then spent 2.2 cores in the kernel. Memory that a virtual machine has not used is dear whoever touches it, and the node touched a gigabyte just when it had the least time.

**What the reserve really gains.** A run of 45 s without one shows that the faults are the heap's growth, and end by themselves:

| seconds into the load | 0 to 10 | 10 to 20 | 20 to 30 | 30 to 45 |
|---|---|---|---|---|
| a validator's page faults a second | 23,196 | 7,042 | 2,382 | 1,669 |

So the gain lies in taking the faults beforehand, and it lasts for about 15 s. A load that rises over minutes needs no reserve.

**The first choice** left it a setting, since a default takes gigabytes at every start, for a rush that most networks never see.
**It is now the default,** because a network learns that it needed the setting only in its worst minute, and the memory of a node's own host is idle otherwise.
The size follows the sizing rule, at 50,000 payments a second for each core. It stops at eight cores, where that makes 400,000. A third of the available memory leaves room for the ledger and the page cache.
Five nodes that start together on a laptop would each see the same free third, so nodes on the loopback take nothing. The gain is the one measured above, and was not measured again.
A reserve that fills slowly, well ahead of the load, was not built: it would help only a slow rise.
