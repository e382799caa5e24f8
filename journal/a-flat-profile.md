# A flat profile

> Area: speed. Where a payment's time goes on hosts, beside its limit. Ten small changes were tried, five stayed, and the whole is no cheaper that we can measure.

**Problem.** [On hosts](version-5-on-hosts.md) a validator spent 12.4 µs on a plain payment and 25.3 on a retail one, against aims of 10 and 17. The p99 of 'paid' was 1,027 ms at 200,000 retail payments a second, and 492 at 400,000 plain ones.
We looked for gains that change no format, rule or result.

## Where the time goes

These are 5 s profiles of two validators and one read node, from those runs at 2f23812a. Each stack went to one part, and the shares were scaled to the run's mean. Retail and cards ran at 100,000 a second, and plain up to 400,000.
The limit is an estimate for a plain payment: one IFMA instruction a cycle at 2.8 GHz, 25 ns for a block of SHA-256 in 16 lanes, and 10 ns for a cache miss that overlaps others.

| µs a payment | limit | validator: plain | retail | cards alone | read node: plain | retail |
|---|---|---|---|---|---|---|
| signatures | 1.5 | 5.0 | 5.3 | 12.9 | | |
| decoding, ids, finding accounts, the receipts' tree | 0.25 | 1.7 | 2.3 | 2.9 | 1.0 | 1.0 |
| previews and trials, side by side | in the next row | 0.6 | 4.3 | 4.7 | 0.5 | 4.1 |
| executing in order | 0.04 | 0.5 | 1.6 | 1.7 | 0.4 | 1.4 |
| merging | 0.05 | 0.4 | 1.6 | 1.5 | 0.3 | 1.2 |
| state root and slices | 0.2 | 0.7 | 1.5 | 1.6 | 0.5 | 1.1 |
| events and tills' tables | | 0.0 | 0.2 | 0.3 | 0.3 | 0.9 |
| packets, sockets and disk | 0.4 | 2.1 | 4.5 | 4.2 | 0.4 | 1.7 |
| the loop and the rest of the protocol | | 0.8 | 1.7 | 1.9 | 0.1 | 0.2 |
| Go's scheduler and collector, and all else | | 0.6 | 2.4 | 2.4 | 0.5 | 1.7 |
| **all** | **2.5** | **12.4** | **25.3** | **34.0** | **4.0** | **13.2** |

The collector alone is 1 to 3%. Outside the kernel and the vector code for signatures and hashes, no function has over 5% of a node.

## What was tried

`BenchmarkExecutingRetail` was given a reserved heap and 14 s of traffic, and timed by the processor time of each partial block. It took 4.3 µs a payment.

- **Builds:** each build added one change. All ran at once on a quiet EPYC without AVX-512, four cores each, six times. The figure compares medians, and one build's runs differed by up to 14%.
- **Switches:** one process switched each change on or off at random for each of 1,600 partial blocks, on a busy EPYC with AVX-512. A switch that did nothing gave −0.3%, and two standard errors are 1.0.

| change | by itself | |
|---|---|---|
| A run of trials searches once for an account that they share, such as the fee's (033ec25e) | executing: −3.3% by switches, −4% by builds | kept |
| A read node fetches 64 payments' rows before it copies their addresses (c0153321) | 135 ns a payment became 104, among 3 million accounts. All six pairs agreed. | kept |
| Addresses are compared without a call (a9d86966) | executing: −3% by builds, which is within their noise. The signers' hash of 20,000 plain receipts took 0.28 ms for 0.44. | kept |
| Details are read without copies, and their kind is found in a table (1ad89d44) | checking a sale and reading its request and legs: 396 ns became 344, in four pairs | kept |
| A node's copy of the opening accounts gets huge pages (fe66000c) | naming accounts: 21 to 29% less in three pairs on the busy machine. Finding them: from 4% more to 35% less. | kept |
| Asking a layer's filter in two loops (fd188259) | half the time in a loop by itself, but +0.2% by switches, and −1.6 ± 2.2% on plain payments | removed by d6f3dc12 |
| Fetching keys, holds and standings early, now from the layers too (10d44902) | −0.5% by switches. The profile showed the time moving into the fetch. | removed by d6f3dc12 |
| Fetching a run's details early (in 1ad89d44) | +0.1%, and +3.9 ± 2.2% on plain payments | removed by d6f3dc12 |
| An unrolled sort in the batch of signatures (b9dba40a) | 6.6% of a batch of 512, against 4.8% | removed by 2bf5576c |
| Compiling with the benchmark's own profile (`-pgo`) | executing: +8% by builds. Not traced. | not used |

No run on hosts can show the huge pages. Test networks map the accounts' file, which had them already on our machine, so a real node was slower than the measured ones.

**Wrong guesses.** The samples gather on loads, so we took cache misses for the cause, and three of the failures fetch early. The ledger already overlaps most of its misses.
We also expected the events of a busy shop to matter: see below.

Of five faults planted in the first change, four fail the ledger's tests. The fifth leaves the memory on for expiries, which never search for an account today.

### Together

    go test ./internal/lab/load -run '^$' -bench Replay -benchtime 1x -replay.reader -replay.duration 20s -replay.reserve 12000 -replay.rate 400000
    go test ./internal/lab/load -run '^$' -bench Replay -benchtime 1x -replay.reader -replay.duration 20s -replay.reserve 12000 -replay.rate 200000 -replay.retail

Each had 16 cores of the quiet machine, both at once, and cd511971 and 2503dfc9 ran in turn on one recording.

| | 400,000 plain, before | after | 200,000 retail, before | after |
|---|---|---|---|---|
| ms from the beat to the read node's result, median | 6.3 / 6.6 / 6.8 | 5.7 / 6.2 / 5.8 | 9.7 / 11.1 / 12.6 | 9.5 / 10.9 / 10.4 |
| p99 | 12 / 15 / 14 | 12 / 10 / 10 | 20 / 26 / 28 | 16 / 29 / 21 |
| µs a payment, both nodes | 17.0 / 18.0 / 19.2 | 17.3 / 19.1 / 18.9 | 27.6 / 29.9 / 32.8 | 27.9 / 30.8 / 30.6 |

A plain partial block is about 0.6 ms sooner. **The processor time shows no gain:** the parts add up to about 2% of it, and the runs differ by over 10%.

## What stands in the way

**The waits are mostly not the nodes' computing.** The replay above has both rates at a read node within 30 ms of the beat, at p99, though on more cores than a host has. On hosts the slowest 1% of purchases spent:

| ms | until sent | until accepted | to the proposer, and the beat | executing, on three nodes | between nodes | to the shop | all |
|---|---|---|---|---|---|---|---|
| the retail ramp | 577 | 213 | 252 | 115 | 40 | 82 | 1,278 |
| the plain ramp | 18 | 66 | 114 | 66 | 58 | 183 | 504 |

- The largest step of each ends or begins on a host of load. In the plain ramp four of those lost 31 to 45% of their time to their hypervisor, and had p99s of 406 to 618 ms. Three validators of the retail ramp lost over half.
- Publishing all of a beat's events took the profiled read node's hub 4 ms in the plain ramp. So faster encoding cannot win back the 183. We did not divide those between the network and the load.
- With no execution at all, both ramps would still miss 300 ms. Whether undisturbed hosts meet it is not known.

**10 µs for a plain payment** needs 2.4 less. A batch of 512 signatures takes 3.7 µs each by itself, of which a quarter is square roots. Only hints would spare those, and they change what is sent.
The other large part is packets and disk, at 2.1.

**17 µs for a retail payment** needs 8.3 less, which is more than all execution and merging together (7.5). Packets, disk, the loop and the scheduler are 8.6 at 100,000 a second, against 3.5 at the plain ramp's rate.
So much of that is spent for each message, whatever the load: the retail ramp, which went on to 200,000, cost 19.9. Fewer messages between validators would change it.

**The serial part of retail** is about 1.1 µs a payment on a read node at 200,000 a second, or 23 ms of each beat. Two fifths of it is payments that execute twice, and in the benchmark those were one in eight:
5.9% whose added key was charged earlier in the partial block, 4.8% declined, and 1.9% holds, captures and refunds that read a record which had just changed.
A trial would have to hold while a budget is enough, as it does for a balance, and to vouch for a decline. Both are new conditions on which money depends, so we did not begin them.
