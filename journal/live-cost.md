# What a live validator spends beside the ledger

> Area: speed. Profiles of 40 validators on hosts: three small gains, what was not worth building, and why 17 µs is still out of reach.

**Problem.** On hosts a retail payment cost a validator 22.1 µs at 100,000 a second and 18.4 in a ramp to 200,000. The aim was 17, so that half a host is enough.

## The profile

This sums 8 s of all 40 validators at 100,000 a second, on EPYCs with IFMA. The two builds ran on different hosts, and the later one's wallets also fetch proofs. The limits are [the earlier estimates](a-flat-profile.md#where-the-time-goes).

| percent of the process | 271274e4 | 46a350f8 | limit, in µs |
|---|---|---|---|
| signatures' arithmetic | 20.5 | 23.1 | 1.5 |
| previews and executing | 21.3 | 16.6 | |
| Go's scheduler | 7.1 | 5.9 | |
| of which, handing over to locked threads | 1.0 | 0.04 | |
| reading sub-blocks | 4.1 | 3.4 | 0.25, with the next row |
| their receipts' leaves and accounts | 3.0 | 3.1 | |
| sending and receiving datagrams | 6.3 | 5.8 | 0.4, with the next row |
| writing history | 3.2 | 3.5 | |
| checkpoints and increments | 0.8 | 2.3 | |
| clients' calls, with their proofs | 3.9 | 5.0 | |
| the loop, with what it executes | 5.5 | 5.8 | |
| **µs a payment** | **22.1** | **22.4** | 2.5 for a plain one |

So **no gain shows on hosts.** The rise in signatures is partly the hardware, since two kernels whose work is in fixed proportion rose by 10 and 28%.
Batches that are [checked again](stolen-cores.md#signatures) may add to it: finding accounts, which is repeated with them, rose by 6%.

## What was tried

These ran in turn on one core of a busy Ice Lake.

| change | by itself | |
|---|---|---|
| A sub-block hashes its added keys' addresses and ids, and all digests, sixteen at a time. Its sales' details share their memory (46a350f8) | `BenchmarkSubBlock`: 1,434 / 1,949 / 1,728 ns a payment became 1,494 / 1,400 / 1,447, and 107 allocations 8 | kept |
| The batch's sort gives each digit a byte (f52ac0ab) | 1,024 scalars: 59 / 47 / 67 µs became 30 / 26 / 34. A batch of 512, the best of 25 runs: 3.20 µs a signature became 3.12 | kept |
| A list of where the lanes of the sum must stop | 3.12 became 3.10 | dropped |
| Batches of 1,024 and 2,048, in place of 512 | 4.92 / 4.98 / 4.49 µs became 4.76 / 4.70 / 4.24 and 4.86 / 4.83 / 4.47 | Not used: 1% of the process, for a later check |
| Compiling with the hosts' own profiles (`-pgo`) | the paced replay, side by side on three cores each: 19.2 / 22.1 / 21.8 / 21.4 µs became 18.4 / 21.6 / 20.3 / 22.0 | Not used: about 3%, for a profile that ages and a second compilation of every package |

**A wrong guess.** We took the calls between the kernels for a fifth of a batch, and expected large batches to spare most of that. They spare a twentieth.

## What was not built

| idea | at most | against it |
|---|---|---|
| Hints that spare the square roots | 4% | 32 bytes a payment are a sixth more on every link, and the kernel already takes 13% of a host |
| Decode on the socket's own goroutine | 1% | A slow message would hold up other peers |
| Align the TCP links' beats | 0.5% | It moves every link's timing |
| Read the sockets only every 2 ms | 3% | A millisecond on every hop, also on quiet hosts |

All four figures are estimates from the profile.

## What stands in the way

The mean validator used 2.2 cores at 100,000 a second, and 3.4 at 200,000, where a few had fallen behind. That fits **about 13 µs a payment, and 0.9 of a core that does not depend on the load.** So 17 µs at 100,000 needs over half of the fixed part gone.

In one second a validator reads 1,200 to 2,000 messages, makes 1,100 to 1,700 writes, and takes 400 to 1,300 steps of its loop. Go wakes a processor 1,400 to 6,300 times, and a quarter to two fifths of those find no work.
Each of 40 sends at least ten statuses a second to each other, which are the votes and the failure detector, and cuts at least 20 sub-blocks. Fewer of either is a change of the protocol's timing, which costs waiting, and we did not make one.
No other part outside the ledger and the signatures is over 6%.
