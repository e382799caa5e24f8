# Tests that fail now and then

> Area: testing. Sixty thousand runs of the tests, and the bugs behind their rare failures.

**The problem.** One run of the whole suite failed on a test that had always passed, and the cause was [a real bug](coming-back.md#the-first-read-node).
So the other tests were run about 60,000 times in all, with and without the race detector, on idle and on starved processors. No retry was added: each failure had to have a cause.

| test | failed | cause | cure |
|---|---|---|---|
| validator, peer and client tests | 20 of 146, 4 of 256, 2 of 228 | a stranger took a stopped node's port | `lab/ports` |
| a stopping validator's callers | 2 of 16 | **the validator left with callers unanswered**; the test also sent too late | the door closes and drains first (9016bc2) |
| a read node's lane | 1 of 87 | **between upstreams it named lane 0** | it keeps the last one (4ac6b9c) |
| viem | 4 of 28 | it read at a node that lagged | it awaits the receipt there |
| unread answers over HTTP | 13 of 36 | the kernel's buffers took the answer | exactly two clients, and a budget of 15 MiB instead of 10 |
| answers against their description | 2 of 36 | probably a chain that lagged | the test drives the chain |
| relay tests, starved | 10 of 16 | the test's chain lagged its own slots | it grows by the clock |

**A wrong cure.** The lane's test was first changed to wait for the right lane, which hid the bug. An independent review of the changed tests found that, and restored the assertion.

**Not cured.** `TestEachKindOfFault/pause_readers` failed once in 34 suites on starved processors, with 18 `cut_off` refusals while the chain lagged. It passed 224 repeats, and the cause is unconfirmed.
The stopping validator's test still fails 15 times in 684 with 48 copies on ten cores, and several relay tests fail at three copies a core.

## A second hunt

Two tests of the TypeScript SDK then failed on another machine. Afterwards the race, SDK, Ethereum and browser steps of `scripts/test` were run again,
at up to three busy loops for each core.

| test | cause | cure |
|---|---|---|
| a hedge after a node accepts and never executes | **The hedge's timer allows 10 ms for a last look at the socket, and each quick "pending" restarted it.** Only a hiccup let it fire, so it failed on a fast machine: in 1 of 6 runs here. | An overdue "pending" hedges by itself. |
| paying through a validator just after its pause | **`connect` returned while its only node was stale, and `prepare` had no time to go by.** A scripted node reproduces it; three runs against real ones did not. | `connect` waits up to 3 s. The test also awaits `time()`, since a validator may need longer. |
| the load's tests, starved | **The load chose its start before measuring how fast it signs, and then found that it had passed.** | It measures first. |
| relay tests, starved | **A read node that had fallen behind replayed at a lower priority, at a third of the chain's speed, and so never caught up.** | The lower priority now ends after a moment. |
| a flood of forgeries, starved | The test sent one at a time, which on a slow machine is no flood. | It sends a hundred at once. |

The Go client has neither of the first two faults. With 3.5 busy loops for each core, two relay tests still failed even at the normal priority, probably because their nodes need more processor time than is left.

## A third hunt

The suites were run again while pinned to between one and four cores of a busy machine, with up to six busy loops for each core. Some loops ran steadily, and some in bursts of 0.7 s, as when a virtual machine loses its processor.

| suite | runs | failed |
|---|---|---|
| the SDK's, whole | 4 | 0 |
| its tests with scripted nodes, and most of those with a devnet | 17, and 11 | 0 |
| browser, tutorial, Ethereum | 13, 11, 18 | 0 |
| the index on both databases | 12 | 0 |
| the Go client, the nodes and the transports, with the race detector | 10 | 2 |
| the other end-to-end tests, with the race detector | 2 | 0 |

**Not cured.** Both failures were `TestManyReadersFormABoundedTreeFromOneSeedAndOutliveIt`, on two cores that it shared with three other packages and ten bursting loops.
Under the race detector its twelve read nodes use about a whole core, and they must keep up with a real clock. With a fraction of one they rightly stay stale. It passed on two cores without the loops, and with four bursting loops for each core.
The stopping validator's test failed once in about 190 runs, with 24 copies on five cores: a send ended with a closed connection and no refusal. Probably the validator had left before it read that send.
Both test faults, so neither was eased. The first has since moved to [a virtual clock](virtual-time.md), where it passes on a starved core.

**Found by reading.** One SDK test sent an Ethereum transaction again if a starved validator refused it, and another did not. The first looked for the word "overloaded", but the Ethereum API calls that refusal
"txpool is full". Both now use one helper that knows the right words.

## A fourth hunt

A relay test then failed on a fast and idle machine. Run alone, with the process paused at random, it passed 572 times. It failed only when **its whole package ran at once on busy cores**,
because what mattered was which of two read nodes got to the validator first. So this time whole packages were repeated, shuffled, with 4 to 32 threads, several copies on seven or eight cores.

| what was repeated | runs | failed |
|---|---|---|
| the relay package, before its cure and after | 66, and over 150 | 14, and 0 |
| the other packages but the simulations, with the race detector | over 600 | 1 |
| those that use sockets or a real clock, with the process paused for up to 300 ms at random | about 130 | 0 |
| single tests that take under 0.7 s | about 44,000 | 0 |
| the end-to-end package, on cores that it shared with the above | 4 | 2 |
| the SDK, browser, tutorial, Ethereum and index steps | 5 each | 0 |
| the 44 fuzz targets, for 25 to 40 s each, and the slow ones for 60,000 to 150,000 inputs | | 1 |

| test | cause | cure |
|---|---|---|
| a false outcome at the leaf | The leaf was referred to the validator, and could take its one place first. The tree then formed the other way up, and the lie that the test hands to the middle had nobody to reach. | Each of the two may dial only its seed. |
| a wait that outlasts a revocation | **The waiting room answers from the replica, but learns of revocations from its feed, which may be behind.** A receipt that was read and revoked in between woke nobody, so the verdict came only when the new branch was final at that seq. | Such a call is woken at the next change. A new test makes this order of events by hand. |
| `FuzzDecodeFrame` | Since frames name later accounts by number, one may be decoded without its receipts. The target took that for a second encoding. It had passed on its seeds, and failed after a second of fuzzing. | It completes the frame first. |

Two fuzz runs with a time limit ended in "context deadline exceeded", with no failing input. That is the go command's own fault, and the reason why `scripts/test` gives a count.

**Explained, and made rarer, but not cured.** Both end-to-end failures were a few `cut_off` refusals without a fault, like the first hunt's in `pause_readers`.
With bursts of up to 13 busy loops for each core, one bench of 15 failed in the same way, and a build that logged the reason for each refusal showed why.
A peer counts as silent after 300 ms, and its last heartbeat may already be 120 ms old. So validators that get no processor for 200 ms can find that they have no majority, and close their lanes until the next heartbeats.
The checker excuses a stall only if a reply took 400 ms or a block was cut short. A stall between the two is reported. Without the bursts, 18 benches refused nothing.

The checker was not eased, since the refusals are real. But the end-to-end tests allow for four cores a network, which did not hold while sixty other packages were compiled and run beside them. They now run afterwards.
A cure would be for the door to hold payments for one heartbeat when the majority has only just gone. That was not built: it delays the refusals of a validator that is really cut off, which needs measuring.

**Afterwards** the refusal under starvation did fail a run of the whole suite, on cores that it shared with a sweep of the simulator. A lane now holds payments for 150 ms after it closes. We have not measured how much rarer that makes the failure.
In the same run `TestEachKindOfFault/kill_proposer` failed, because no proposer streamed at the moment of its fault. The chain had stood still for about a second, and we have not found why.

## Shaking the scheduler

A test on the virtual clock failed in CI, and then 7 times in 1,000 here. It woke at the same instant as a ticker, and assumed that the ticker ran first.
Starving the machine had never shown that, since a virtual clock does not notice.

We built the tests with `go test -overlay`, on a copy of Go's runtime that yields up to 64 times at random channel operations, selects and locks.
Each bubble draws how often: from one in 4 to one in 512. On one processor, that test then failed 4 times in 30.
About 1,400 tests then ran so for a few seconds each, which is hundreds of runs for most, but under five for the slowest fifty.

| found | cause |
|---|---|
| two more tests, of the outbox and of heartbeats | timers that are due together |
| a test of new keys | it had no logger for the warning that its UDP port was taken |
| a test that counts the scheduler's turns | nothing: it cannot run under this runtime |

Our first cure for the heartbeats' test no longer caught a limit of 305 ms. A review found that by planting it.

Two tests of the example shops failed on a busy machine. One forgot that a slow till may show a request which a friend has paid.
The other looked for a quoted reference in events that had become binary, and passed only while a later proof happened to supply it.

The property tests now take their seed from the commit, so one commit has one result.

## Races against a fixed time

| test | failed | cause | cure |
|---|---|---|---|
| the upgrade from the previous release | twice, on a busy machine | Its steps took 74 s and 178 s, and its load lasted 50 s. | The load runs in shifts until the steps are done. |
| the SDK's validator that fails in mid-payment | 6 of 30, starved | The victim lost its head start of 100 ms, so the client chose another validator. | The test connects until it is at the victim. |
| any on the virtual clock that loads a snapshot | always, once staged | A restore waited on a mutex for a save that was resting, so the clock stood still. | It waits on a channel. |

The load is the previous release's program. An interrupt makes it drop its open purchases and its record of the chain, so we could not just start a long one and stop it.
Each shift is instead launched ahead, with the time at which the one before it ends, and the checker takes all their histories together.

The three tests of several hosts gave their processes 10 to 13 s to get ready. That has [since been cured](bugs/hosts-had-a-fixed-time-to-start.md), and so has [the stopping validator's failure](bugs/stopping-node-drops-unread-sends.md).

## The tests that 0.2.0 left

| repeated, on three cores | runs | failed |
|---|---|---|
| the stopping validator's test on the real clock, 14 at once | 280 | 0 |
| `TestEachKindOfFault/pause_readers` and `kill_proposer`, three networks at once | 48 each | 0 |
| 373 newer tests outside the simulator, `consensus` and those of real processes, with Go's scheduler randomized | 55,850 | 0 |

None ran with the race detector, and the last count includes tests that skip themselves without a server. The halt that once failed `kill_proposer` is still unexplained.

**Not explained.** `TestASilentStreamIsAFindingOnlyIfItsNodeStayedInReach` failed once on a loaded machine with "lacks block 1", and no more was kept.
We suspected its belief that each node's first connection is the one for calls. That was a fault, and connections now say what they are for. But silencing those on purpose does not give this message, since the recorder dials again.
The message needs three minutes without that block, so we next suspected a halt after all validators are killed. In 210 such kills just after a first start, starved or amid pauses, each validator served the block again.
With 64 nodes on three cores the test does fail, but with "did not recover": blocks become final, and a node is never current. A failure now prints the node's answer, and the ends of the logs.
