# What a read node costs

> Area: clients. A read node's cost was its wake-ups.

The problem: 40 validators and 300 read nodes at 2,500/s saturated a quiet 32-core machine. Each read node took
0.06 of a core, of which its payments explain about 0.012. The aim was 0.015 for the rest.

Every figure below is from one run, with `--regions` and 3 million accounts unless it says otherwise, on a machine
that was also doing other work. CPU and context switches are from `/proc`, for each read node.

## Waking was the cost

| | validators, read nodes | cores | switches a second |
|---|---|---|---|
| before | 5, 8 | 0.057 | 1,381 |
| after | 5, 20 | 0.029 | 308 |
| after, two runs | 40, 300 | 0.027, 0.024 | 300, 243 |

A node made only 250 reads and writes a second, so most switches were not its own doing. A fifth of the profile was Go's monitor
thread: any system call wakes it, and it then naps 20 µs at a time. Another tenth was futexes between the node's two threads.
These changes went in together, and I did not measure them apart:

- Sockets are read and written with raw system calls, which leave the monitor asleep. [Measured alone, they saved little](unproven-mechanisms.md), and are gone.
- A devnet with many read nodes gives each one thread. Deferred work and backfill therefore yield to the live stream.
- The store is committed once a second, not for each message. It was never synced, so no promise changes.
- Two 50 ms polls are gone. The waiting room has a clock only while someone waits, and the hub rests after a
  change for as long as the node knows that it will stay current, up to 150 ms.
- A checkpoint reads only the balances that were written; scanning all of them was 5% of the profile.
- The validators' keys are decompressed once, not for each certificate.

I had suspected the collector and the standbys' chatter. In the last profile, collecting is 3%. Certificates are 23% (0.006 of a core),
executing, decoding and storing payments about 30%, and system calls 17%. So what does not depend on payments is now about 0.018 of a core, a little
over the aim. The next saving would be to check fewer certificates, which would delay `locked`, or to hear standbys less often, which would delay repairs. I did neither.

Neither full-size run met the latency target: the provisional p99 was 429 ms in one, and in the other, where the
load generator itself lagged by up to 463 ms, 2% of the purchases were refused. **That target needs a quiet machine to be judged.**

## The burst

`scenarios/reader-burst.json` had collapsed three times out of three. With the changes above, its longest silence was 951 ms, and
823 ms while 50 wiped nodes started and replayed at once. Backfill now carries one certificate for each block, not five, and yields after each
partial block. In the next run, on a less busy machine, the longest silence was 542 ms and all were ready within 1.9 s, with no violation.
The 50 starts still take enough of the machine that 1% of the run's purchases were refused as overloaded.

## An isolated proposer

With 7 validators, 40 read nodes and 100,000 accounts, five isolations of the proposer gave silences of 651 to 859 ms. The logs showed
the cut-off subtree moving level by level, each waiting 220 ms for a parent that still talked. That wait is for a parent that is repairing its
path; now it is 100 ms if the parent's path is already dead and it has nothing new, and there is none for an upstream that has been mute for 400 ms.
The same scenario then gave 544 to 660 ms. In the simulated stall still nobody moves. Much of what remains is the chain's own failover: with 40 validators,
`forgetful-disks.json` showed 652 ms in a run where no read node was forced to move.

## At 25,000 a second

With 3 validators, no regions and one read node, over three minutes and six checkpoints: 4.8 µs a payment (0.12 of a core), and at most 278 MiB, of which 113 are mapped
files. The peak was still creeping up, by 5 MiB in the last minute and a quarter. Over 30 minutes on separate hosts it [reached 319 MiB](hosts-before-0.2.md): see the next section.

`BenchmarkShops`, with 10,000 connections, gave a p99 of 24 and 35 ms in two runs on the busy machine (21 and 17 ms with `quiet`), against
[13 ms earlier](ten-thousand-shops.md). The medians, about 8 ms, are unchanged.

## The checkpoint's spike

A checkpoint was encoded whole in memory, and grows with the accounts ever touched. To see whether that made the peak, I ran
`kestrel bench --validators 1 --readers 1 --accounts 3000000 --rate 25000 --duration 130s --seed 1` on four cores of a busy machine, with a heap profile near the end.
Between checkpoints the live heap was 71 MiB: 24 of balances, and 21 of the tables of settled purchases. Encoding took one block of up to 20 MiB on top, and the peak
rose in steps, by 10 and then 17 MiB, from which the resident size fell back at once. Now the image goes to its file through a buffer of 64 KiB.
The bytes, the draft, the sync and the rename are the same, and so is the work on the writer's loop.

| one run each | a read node's peak | its CPU a payment | the validator's peak |
|---|---|---|---|
| encoded in memory | 269 MiB | 3.7 µs | 498 MiB |
| streamed | 250 MiB | 3.8 µs | 467 MiB |

The changed balances are still copied before they are written, a few bytes each: writing them straight from the ledger would hold up finality for the disk.
**The 30 minutes were not repeated,** so it is not known whether the peak now stays under 300 MiB.
