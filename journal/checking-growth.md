# An independent check of growing networks under load

> Area: testing. An independent check of growing networks under load: no wrong answer, but a slow minority makes the rest refuse.

After the [first start](first-start.md) and [restarts](restart-consent.md) had been redesigned, a reviewer who had not seen the code recorded what clients sent and got back, and checked that against the promises.
The runs were of commit a83e242, on virtual machines: up to seven validators, round trips of 20 ms, and 1,000 to 5,000 purchases a second. Networks grew from one to three founders, and changed keys, under kills,
partitions, empty and old disks, and loss of power. The median machine was 14 to 59% busy, and the busiest 77%. The checker caught all 16 lies that were planted for it.

**It found no wrong answer and no lost payment,** in the chain, the index or the webhooks. It did not cover 40 validators, overload, wrong clocks, refunds, Ethereum or the TypeScript SDK. It found these:

| finding | state |
|---|---|
| With slow disks on three of seven validators, the healthy four refused 179,785 sends as `overloaded`, and 7,320 of about 26,000 purchases expired. With the same three cut off, none was refused so. Seen once. | [Mended](bugs/known-slow-minority.md). Admission overlooked only a quarter of the validators, where the chain can do without almost half. |
| Three founders that were wrongly prepared again, and then reconnected, had the same effect until they were stopped. They report a backlog of 10 s. Seen twice. | Probably for the same reason. We did not try it again. |
| Growing from one validator to two halted the chain for 3 s, and dropped up to 691 accepted sends. | The newcomer waited two seconds for calls, although it had been listening all along. That wait is gone, but we did not measure again. The chain still pauses until the newcomer has caught up. |
| A founder was wiped 2.9 s after a third validator was added, and the chain waited for an operator. | As [designed](first-start.md#the-exception-had-to-go-altogether). |
| `act draft validators` believed a node that was behind. | Mended. |
| Over four halts of 1 to 12 s, shipped clients made 1.25 million sends for 375,000 purchases, most of them refused as `cut_off`. None was unanswered or executed twice. | Left alone. |

Our first cure for the newcomer's wait counted the two seconds from the start of the process. A second reviewer saw that nobody can call while a disk loads, so a slow load would have used them up. They now count from when it has loaded.

## The main job

Forty validators in five regions on one quiet 32-core machine, at 5,000 payments a second, run alternately:

| | 7961096 | b17f18a |
|---|---|---|
| p99 of 'paid', ms | 213 / 196 / 191 | 206 / 191 / 194 |
| a validator's µs a payment | 95.7 / 95.1 / 95.4 | 97.1 / 96.4 / 96.6 |
| a read node's | 13.0 / 12.6 / 12.6 | 14.8 / 13.6 / 13.4 |

Nothing was refused or dropped. The waits are level, but validators cost about 1% more and read nodes 6 to 14%. We did not find out which change did that.
