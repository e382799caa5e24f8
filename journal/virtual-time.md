# Tests of whole nodes on a virtual clock

> Area: testing. Whole nodes under `testing/synctest`, on a network in memory, and whether any test became weaker.

**The problem.** The nodes take 300 ms of silence for a failure, so to a test on the real clock a busy machine is a real fault. [Earlier hunts](intermittent-tests.md)
cured such tests one at a time, and left one uncured. The tests were also slow, because they mostly waited: the validator's took 97 s.

An independent review tried Go's `testing/synctest`, whose clock advances only while every goroutine waits. A goroutine that waits for a real socket does not count as waiting,
so the trial added a network in memory, behind a global switch. On one core the validator's tests went from 125 s to 5.9 s, with no assertion changed.

## The design

**The network is an argument.** A node is given a `transport.Net`, which listens for TCP and UDP and dials. There are three: the operating system's, `lab/memnet`, and `lab/netem`,
which adds distance and faults to either. The Go client takes only a `DialContext`. We did not keep the global switch: it would put test code in the operator's program,
and tests that run side by side would share their ports. Under `strace`, one test of three validators made the same kinds of network calls, and set the same socket options as often, before and after.

**The emulator kept its hooks.** `Net` has three methods that only the emulator needs: a name, a wait for a handshake, and a wrapper for a link. Emulating below TLS, by address,
would remove them. But it would also delay and cut a read node's questions to its upstream, and so change every fault test of a devnet. We weighed that on paper only.
`peer` and `relay` no longer import the emulator, and about 900 lines moved from `transport` to the lab.

**Most of the clock is not an argument**, because `synctest` replaces package `time` itself. Only the readings that a validator takes from the kernel are, as a `HostClock`. The wall clock already was.

**Delivery takes 50 µs.** The trial's streams delivered at once. Then two ends that keep each other busy would never let the clock advance. The price is that a test hangs if one goroutine holds a
`sync.Mutex` while it waits for the network, and another wants that mutex. A read node's `Evidence` does hold one so, but no test calls it twice at once. The relay's test of a stalled connection used a mutex as its stall, and now uses a channel.

## Measured

On a 32-core machine that others kept at a load of 50 to 150. "Before" is one run, and "after" the range of four. The last column is with the race detector, on one core shared with three busy loops.

| package | tests moved | before | after | passed on a busy core |
|---|---|---|---|---|
| `node/validator` | 20 | 97 s | 16 to 18 s | 8 of 8 |
| `node/relay` | 23 | 4.9 s | 0.7 to 1.0 s | 15 of 15; before, 0 of 2 |
| `node/reader` | 7 | 12.9 s | 1.3 to 1.6 s | 14 of 14 |
| `transport/peer` | 14 | 14.0 s | 0.6 to 0.9 s | 14 of 14 |
| `node/rpc` | 55 | 4.6 s | 0.8 to 1.0 s | 16 of 16 |
| `client` | 73 | 6.3 s | 2.2 to 2.8 s | 15 of 15 |

Two tests on the real clock take 12 of the validator's seconds. The one of them that stops a crowded validator was put back after the runs on a busy core had begun, so those lack it.

## Did any test become weaker?

On the virtual clock work takes no time, so a test could pass without meeting the case that it is about. We looked in two ways.

**Coverage.** Of 7,738 blocks of code in the nodes, the protocol, the transports and the client, these packages' tests reached 6,317 before and 6,286 after, in one run each. Most of those that were lost
seem, from reading them, to depend on the order in which messages happen to arrive. A few are the real sockets' offload, which has tests of its own.

**Planted bugs.** We planted 13 in the code that the tests of timing are about, and ran the test for each 8 times on each clock. Ten were caught every time on both. One was caught in 2 runs on the virtual clock and in none on the real one:
a full lobby that turns away its newest connection. Two were missed on both, by the one test that we ran: a stopping validator that does not close its door, and a read deadline that is not cleared after an HTTP request.

**One test was weaker.** When a stopping validator does not wait for its callers, `TestAStoppingValidatorAnswersThoseAtItsDoor` failed in 2 of 24 runs on the real clock, and in none on the virtual one.
Another test catches that bug every time, but this one found it, and may find its like. So it now runs on both clocks, and on the real one it can still fail as [it did](intermittent-tests.md), once in about 190 starved runs.

**One test had depended on slow work.** `TestLateAnswersCountAgainstABatchsSize` used up its source's rate with a batch, and the time that the batch took had refilled it. It now waits a second.

**A wrong turn.** The virtual clock first started at the next midnight. Every test then began at the same point of a slot, which the real clock had varied for free. It now starts at the real time.

## What stays on the real clock

- Tests of what only the kernel or a resolver does: the sockets of `datagram` and `direct`, one link between two validators, names that resolve outside the trusted networks, and a full disk.
- A test that counts the process's allocations, the benchmarks, the fuzz targets, and the client's examples.
- The index's tests on PostgreSQL, and two on SQLite: one stops the index in the middle of its work, and in one two indexes race for a database.

## The index runs on both clocks

The index's other tests on SQLite, and those of its webhooks, run on the virtual clock by default, and so in the quick tier. No assertion changed.
The step `index` needs the real clock for PostgreSQL anyway, so it still runs all of them there, with the race detector on all cores. The full run therefore lost nothing.

In single runs on four cores, the tests of package `index` took 5.6 s on the real clock and 1.2 s on the virtual one, where they passed 60 times of 60.
The real clock reached 957 blocks of the index's code and the virtual one 952. It missed the operating system's dialer, and a few paths that depend on the moment of a stop or a call.
Six planted bugs were each caught on both clocks: a halved pause between attempts, an index that never turns stale, no check of private addresses,
a queue that outlives a revocation, a sale that waits behind a flood, and provisional webhooks from an index that is not current.

## A crash in the race detector

Repeating the relay's tests under the race detector crashed the test program in 1 run of 48, inside ThreadSanitizer. It is the fault that [recorded-cases](recorded-cases.md#a-crash-in-the-race-detector) describes:
all timers of a bubble share one context of the detector, and two goroutines can run due timers at once. Nodes set such timers all the time, so avoiding them is no cure.
`scripts/test` therefore runs these packages twice: with the detector on one core, where that cannot happen, and without it on all cores, for the interleavings.
