# Not waiting for a stolen core

> Area: speed. Where a validator waits for one processor, by traces from shared hosts. Overdue work is repeated, and checks left their own threads.

**Problem.** A shared host stops single processors for up to tens of milliseconds. Work that is spread over eight then waits for whichever has stopped.

## Where it waits

These are execution traces of one second from 62 hosts at 271274e4, of validators that were falling behind with over 30% of their time stolen. Two were at 200,000 retail payments a second, and the last at 100,000.

| ms in the second | v36 | v10 | v37 | |
|---|---|---|---|---|
| the loop runs, or is stopped on its own thread | 428 | 534 | 581 | only [less work](live-cost.md) helps |
| it waits for the last helper of the previews | 94 | 162 | 73 | now repeated |
| it waits for a processor | 52 | 145 | 164 | |
| it waits for a merge | | 125 | | |
| the workers that check signatures wait to be run, summed | 49 | 1,468 | 1,906 | now mostly without a thread of their own |
| a merge waits for an execution's lock | 141 | 278 | 307 | it now takes that twice a block |
| the state root's barriers | 17 | 10 | 11 | left |
| the one goroutine that sends waits for a processor | 95 | 102 | 271 | left |
| a collection stops the world | under 10 | under 10 | under 10 | left |

We had expected the barriers to be most of it. **They are a seventh.** Such a validator has no idle processor, and waking a thread takes it 2 to 3 ms.
Each worker of low priority is locked to its thread, so a batch needed two such wake-ups, with a processor held for the first.
Each of the 40 sockets has its own reader, and those ran for under 3 ms of the second on average.

## Previews

A stopped thread cannot be moved, so its work can only be done again, and it may wake up at any later time.

| option | |
|---|---|
| Let `parallel.For` return without its last call | Not built. Every caller writes to shared memory. |
| Fewer helpers | Not built. A stop matters only while a helper works, so the expected wait follows the work and not the helpers. |
| **The caller executes the runs in order, and previews an overdue one itself** (65388f81) | `parallel.InOrder`. A run is overdue after twice the quickest one's time and 0.5 ms. |

An attempt copies its 128 receipts and writes only to its own memory. One that was overtaken still reads the ledger, so a merge waits for it wherever it keeps executions out. Tools that only need throughput keep the barrier.

The paced replay ran on eight cores of an EPYC without AVX-512, in alternating runs on a quiet 32-core machine. A tracer stopped each thread for 45% of its time.

    go test ./internal/lab/load -run '^$' -bench 'Replay$' -benchtime 1x -replay.duration 14s -replay.accounts 1000000 -replay.reserve 4000 -replay.retail -replay.rate 150000

| ms from the beat until signed | f52ac0ab | with the change |
|---|---|---|
| stops of about 8 ms: the median beat | 43, 18, 24, 15, 16, 21 | **20, 13, 13, 15, 10, 14** |
| its p99 | 463, 176, 227, 101, 110, 188 | 169, 49, 176, 81, 130, 122 |
| stops of about 30 ms: the median | 83, 117, 93, 65, 162, 46, 99, 73, 57 | **69, 42, 50, 27, 43, 47, 24, 52, 56** |
| its p99 | 176 to 1,640, with a median of 365 | 165 to 726, with 319 |
| no stops: the median | 1.8 to 2.5 | 1.6 to 2.2 |
| no stops: µs a payment | 18.1 to 20.5 | 19.0 to 19.4 |
| 300,000 plain, no stops: µs a payment | 16.0, 15.2, 15.7 | 16.2, 14.2, 14.5 |

**The first trial showed no gain:** 25, 61 and 28 ms became 18, 28 and 31, at 100,000 a second with stops of 30 ms. Runs then had 512 payments, so repeating one took about as long as a stop, and merges made the state root late.
With long stops the p99 has still hardly moved. We did not trace that again.

## Signatures

Two changes, in `validator/batcher.go`:

- **A batch that the core waits for is given to another worker** after 2 ms and twice its time at the best recent pace, if one is idle (ebbf439c).
- **Only a backlog of 1,024 signatures goes to threads of low priority** (8e6545f9). Before, every full batch did. The others are plain goroutines, which the thread that hands them a batch can run itself.

Three validators and a load had four cores each, with 35,000 retail payments a second. The builds took turns, two at a time, on a 32-core machine without AVX-512, whose own host withheld up to 2% of its time. The tracer stopped each validator's threads for 35% of theirs, for about 16 ms at a time.

| 'paid' in ms, and µs a payment | median | p99 | µs | no stops: p99 | µs |
|---|---|---|---|---|---|
| before, 5549e576 | 111 / 109 / 105 | 211 / 202 / 196 | 35.0 / 34.4 / 33.6 | 130 / 129 / 128 | 39.9 / 39.3 / 36.6 |
| plain goroutines alone | 103 / 103 / 98 | 193 / 185 / 177 | 35.3 / 35.1 / 32.6 | 129 / 129 / 126 | 40.6 / 40.4 / 35.0 |
| **and repeats** | 101 / 98 / 98 | 182 / 177 / 180 | 35.4 / 35.6 / 33.0 | 129 / 129 / 126 | 40.8 / 40.6 / 35.5 |
| and no repeat of a batch that has not begun | 100 / 102 / 97 | 180 / 187 / 173 | 36.0 / 35.3 / 34.3 | 129 / 129 / 127 | 40.1 / 39.9 / 37.4 |

So the two take a third off what the stops add to the p99. Most of that is the goroutines. **Repeats gain about 5 ms, in two runs of three, for about 1% more processor time.** They stay because real stops can be several times as long.
The last row was committed and removed again. It ran beside the first, and took 0.5 to 3% more time than that in every pair, so the changes save no processor time here.

With one or two processors the only worker had a low priority, which [a busy neighbour starved](bugs/a-busy-neighbour-starved-the-only-checker.md).

A repeated batch changes nothing until its verdicts are delivered, and only the first are. Every signature is still checked, so nothing is given up against a validator that lies. It can have its own forged batch checked three times by idle workers, before it is banned.

## What stands in the way

- **The serial work cannot be repeated.** Executing in order, merging the records and the loop write to shared state, so each loses its processor's share.
- **A host that loses half has no spare processor at 200,000 a second.** On hosts at 46a350f8, the loop of one that was still following waited 282 ms of a second for one. Go has no priorities among goroutines.
- The other barriers remain: expiries, a partial block's hashes and slices, merges and the state root. Together they were under 50 ms of a second in each trace.
