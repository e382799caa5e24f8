# Ten thousand shops on one read node

> Area: clients. Ten thousand subscriptions on one node.

The aim: with 10,000 subscribed connections and 25,000 payments a second, a read node adds at most 20 ms at p99.
The figures are from `BenchmarkShops` and `BenchmarkReturningShops`, one run each, with the clients in another
process, on 32 cores that were also doing other work. The time runs from a partial block's showing to a
receipt's arrival, decoded.

## The live stream

One hub pulls the feed. It finds each receipt's subscribers by account, encodes the rest of the event once, and
serves those with receipts first. Matching is cheap; the cost is 22 writes a second to every connection.

| | p50 | p99 | max | cores |
|---|---|---|---|---|
| every event to everyone | 7.7 ms | 13.1 ms | 19.4 ms | 3.9 |
| `quiet` | 7.8 ms | 14.4 ms | 17.4 ms | 1.7 |

The cores include the benchmark's own making of the blocks. The aim was met without `quiet`, and I had guessed
that it would not be: serving matches first already hides the other writes. But four cores to say "nothing for
you" is more than a small read node has, so `quiet` stayed, as an option. It counts what it leaves out, so that
a gap still shows. Its saving is modest here because every shop is paid 2.5 times a second.

## When they all come back at once

A returning subscriber pulls its own backlog, and joins the hub when their cursors are equal. At first they took
turns step by step, four at a time, which seemed fair. With 10,000 shops each 3 s behind, **none** was current
after 15 s: one round of the crowd took longer than the chain took to make a partial block, and each of them
decoded the same frames from the disk again.

Now a turn lasts until the subscriber is current or its client stops reading, so every turn shrinks the crowd.
Turns are a quarter of the cores. Decoded frames are shared through weak pointers, which cost nothing once the
crowd has gone, and a scan rejects most receipts on one byte. With these together, all 10,000 were current in
3.1 s. I did not measure them apart, nor on a small machine.

## Bad signatures

One bad signature more than doubles the cost of a lane's batch. Limiting the offending connection's rate for a
while was the obvious cure, and would have throttled a processor's whole gateway for one shopper's mistake.
Instead each offence buys 256 single checks, which good payments work off, and only failures are rate-limited.
