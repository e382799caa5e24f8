# Up to 100 million accounts at 25,000 a second

> Area: speed. Earlier builds' runs with up to 100 million accounts, and for two hours.

These are earlier builds' runs. Times are in milliseconds unless they say otherwise, and the reports are in [results/growth](results/growth).
[A country's accounts](a-countrys-accounts.md) goes on from here.

## Accounts

    kestrel bench --validators 3 --readers 3 --regions --accounts 3000000 --later-accounts 97000000 --rate 25000 --duration 300s

The aim is a p99 within 10% of that at 3 million accounts, and no silence over 300. Each pair of runs below had a quiet 32-core machine, and each size was run once there.
None had a violation, and none refused or dropped a purchase.

| validators and read nodes | accounts | length | 'paid' p50 | p99 | worst second's p99 | longest silence | a validator's peak memory | its CPU for each payment | checkpoints, all nodes together |
|---|---|---|---|---|---|---|---|---|---|
| 3 and 3, commit 30ac3a0 | 3 million | 60 s | 119 | 185 | 225 | 146 | 503 MiB | 53 µs | 9 |
| | 100 million | 300 s | 117 | 180 | 222 | 161 | 4,543 | 57 | 12 |
| 5 and 1, about 729e0c7 | 3 million | 75 s | 163 | 254 | 280 | 177 | 490 | 55 | 16 |
| | 30 million | 75 s | 158 | 243 | 276 | 155 | 1,643 | 52 | 9 |
| 5 and 1, e46dcbf | 3 million | 75 s | 166 | **716** | 854 | **327** | 498 | 53 | 15 |
| | 100 million | 310 s | 158 | **1,148** | 2,035 | **307** | 4,513 | 55 | 16 |

**Waits.** The first two pairs meet the aim, at 100 and at 30 million. In the last, both runs began slowly, for 8 and 19 seconds, and no later second had a p99 over 281.
That was [probably the load generator](sections.md#the-slow-start), which with one read node takes every region's stream on one connection.

**Memory.** Each further account takes 45 bytes at 30 million, and 44 at 100 million. The aim is at most 60.

**Bytes.** A receipt names each account by its number, whenever the account was opened. That takes at most four bytes up to 268 million accounts.
At 30 million, a node that keeps only receipts now gains 51 bytes a payment. It was 66 while later accounts took their addresses.

**Coming back,** at 30 million accounts:

| a validator votes again | aim | measured |
|---|---|---|
| after a kill | 10 s | 5.2 to 7.5 s in 15 of the 16 restarts [below](#two-hours), and 15.6 s in the last, on crowded cores |
| after losing its disk | 60 s | 23.5 s at 1,000 payments a second, on a busy machine. At 25,000 on a quiet one, 34 s before the download was made faster |

The snapshot is 700 MB, so a link of 200 Mbit/s needs 28 s for it. With a load average of 74 to 113 on 24 cores, four runs at 25,000 payments a second needed 11 to 24 s
and 50 to 74 s, and [two failed their check](sections.md#on-a-starved-machine).

## Two hours

`scripts/soak` ran three validators and a read node on eight cores, with 30 million accounts and 180 million purchases. The code was 5634e13 with accounts numbered in frames, and so from before
shared signature checks and the present admission. Validator 0 kept every receipt, and the other nodes ten minutes of them. Validators 0 and 1 were each killed once in every quarter of an hour.
Builds and tests ran on the machine's other cores throughout, and shared its disk and memory bandwidth. The load kept no history, so **the checker did not judge this run**.

| minutes | 'paid' p50 and p99 | median second's p99 | refused, dropped | most MiB: validator 2, never restarted | most files: validator 2, and 0 | validator 0's disk, MiB | seconds from a start to a vote: validator 0, and 1 |
|---|---|---|---|---|---|---|---|
| 0 to 15 | 123, 197 | 189 | 0, 39 | 1,670 | 53, 54 | 2,564 | 6.2, 5.2 |
| 15 to 30 | 121, 199 | 187 | 0, 70 | 1,716 | 54, 66 | 3,733 | 7.5, 5.3 |
| 30 to 45 | 119, 190 | 185 | 0, 37 | 1,739 | 54, 73 | 4,890 | 5.7, 6.2 |
| 45 to 60 | 127, 208 | 195 | 0, 98 | 1,740 | 54, 78 | 6,037 | 7.2, 6.1 |
| 60 to 75 | 127, 203 | 194 | 0, 0 | 1,742 | 54, 82 | 7,193 | 6.6, 6.0 |
| 75 to 90 | 128, 206 | 194 | 0, 91 | 1,748 | 54, 85 | 8,347 | 7.3, 6.1 |
| 90 to 105 | 121, 238 | 186 | **20,704**, 0 | 1,758 | 54, 88 | 9,580 | 6.1, 5.7 |
| 105 to 120 | 134, **never** | 193 | **787,753, 53,839** | 1,768 | 54, 90 | 10,485 | 6.3, **15.6** |

**Waits** were flat for 103 minutes, and again in the last three. In between they were not: the longest silence was 7.3 s, and the slowest verdict reached the load after 80 s.
The project's whole test suite was run at about that time without being kept off the eight cores, which is the likely cause. So two undisturbed hours have yet to be shown. Nothing was revoked or left unanswered.

**Files** are flat on a node that prunes. On one that keeps everything they grow with the logarithm of the history, [by design](../internal/state/README.md#the-data-folder). **The time to start** did not grow with 10 GB of history.

**Memory** grew by 29 MiB from the third quarter of an hour to the last. The mix opened about 1.1 million accounts in that time, which would explain about 45.

Afterwards `verify --skip-bodies --skip-execution` checked validator 0's 180.7 million receipts against their certified headers, in 57 s on the eight cores. The last seven blocks also verified in full.
