# Tests that outlast a pause of the machine

> Area: testing. Every step on the real clock ran while its processes were frozen at random. Fixtures now ask again after an honest "not current", and three of the failures were the product's.

**The problem.** A commit passed all tests twice, and then failed on another machine: an index answered `behind` where a test wanted a request's state.
The index was right. The test's chain stands still, so its subscription asks the node for its head once a second, and counts as stale at two. One second's pause is enough.

## Where the pause came from

We first blamed the machine. But a goroutine that only sleeps for 10 ms showed that the tests paused themselves. Both rows are the index's main package under the race detector, on six busy cores, one run each:

| | pauses over 200 ms | longest | processor seconds | seconds |
|---|---|---|---|---|
| one process, 32 tests at a time | 23 | 997 ms | 871 | 390 |
| a process for each test, 12 at a time | 0 | | 596 | 113 |

Other tests shared the cores during much of the first run, so its times are too high. We suspect the detector's own bookkeeping, since much of the time is the kernel's, and did not trace it.
Each test now has its own process. That step also ran every test of the virtual clock a third time, on many cores, where [the detector can crash](test-time.md). It leaves them out now.

## What a fixture should do about a pause

| option | verdict |
|---|---|
| PostgreSQL under the virtual clock | Not built. It would lose what the real clock is there for: timers that fire in the middle of work |
| Longer limits in the index under test | Not built. Four limits in two packages would become settings, and the tests would no longer run the real ones |
| Ask again only if a pause was seen | Not built. One goroutine can be held up while the one that watches is not |
| A loop in each test | That was the practice, and it had missed this one |
| **Ask again while the answer says that it is stale** | Built once for each fixture. An answer that claims to be current always reaches the test |

The price: on the real clock, an index that is briefly stale for no reason now passes. The same tests on the virtual clock repeat nothing, and still catch that.

Random pauses seldom hit the moment that matters: they failed one of the index's 204 tests. So we also built an index that calls itself stale at random.
Stale spells of 150 ms failed nothing even without the cure, since a test's question follows its wait at once. With one look at its health in eight stale, five tests failed without the cure, among them the one we began with.
One failed with it: that test took a random blip for the staleness that it had caused, which a real index cannot do once its node is gone.

## The hunt

A script stopped a step's whole tree of processes for 0.3 to 1.5 s, every two to five seconds, and for tests without a network several times a second.

| failure | cause | change |
|---|---|---|
| The devnet's page was 324 pixels wide on a phone | **Product.** Any p99 of 1,000 ms overflowed, and that of finality is usually near 750 | The figures wrap. The test stages a long wait |
| `act submit` exited with 3: "it would end sealing" | **Product.** A lane that has just woken counts its peers as gone | It puts the change off for 3 s before it refuses |
| `verify --node` failed the procedure "Replace a disk", in two runs of three | **Product.** A node that has just caught up can be stale once more | It waits, as `governance` does |
| `balance` and `statement` exited with 6, and the SDK got `behind` | Honest answers | The fixtures ask again |
| A test of the SDK hung | We guessed that its scripted node played back a stale status. Three such tests now record only current answers, but it hung again. The node had the decline of a second attempt, and the client asked for the first | It declines the first attempt by name. 48 rounds passed |
| A wallet prompted twice | Not traced. By design, a slow look-up costs a prompt, and so does a decline that is dated before its call | The test lifts the look-up's limit, and allows a second prompt only for such a date |
| The explorer's list moved under the pointer | Probably the banner pushed the table away from it | The pointer aims lower |
| A cut-off minority had nothing revoked | It had no time to show anything | Up to five cuts |
| An exchange was quicker than its distance; a way was never taken | A shop tried a nearer validator; a pause covered the first second | The distance is that node's, and the faults come later |
| A purchase over its key's budget expired, and was not denied | A denial must last for up to 2 s, and each node that is not current begins that anew. So it probably took pauses throughout its life: after a single pause, seven of seven such purchases were denied within 3.1 s | That test pays once more. Java's denied tap and the examples of keys are unchanged |
| Two payouts at once ended as incomplete, with "not current" | The machine was frozen for 45% of the time, and a read gives up after three rounds of its nodes | None |
| 3,000 payments at once took over 45 s, in one run of three | Four networks and other tests shared six cores. It usually takes 6 to 12 s | None |

The Java library, the tutorial, Ethereum's clients and the Go tests without processes failed no run. The image's test in `release` was not tried.
The virtual clock's newer tests passed up to 40 times each. All 55 weathers of the simulator gave the same trace for one seed in two processes, with different numbers of cores.
A pass says little about a window of milliseconds, so more failures of these kinds are likely to remain.

## A machine that loses half its time

Two tests failed while the hypervisor took up to 50% of the processors. Neither change touches the product.
A test of separate hosts wanted four events, but a late kill ended 983 ms before the next fault, and such edges count as one. It now holds the events against the hosts' own records of the faults.
"Replace a disk" passed the five minutes that guarded each script against hangs. Fetching 330 blocks took 286 s, and ended by itself. It makes way for a busy node, and no validator stayed current for the first 160 s.
We infer that the remaining two minutes were also spent making way, since no log says when a node is idle. The runbook promises no time, so the guard is now the test's own deadline less a minute.
