# A checker that neither flakes nor flatters

> Area: testing. A checker that neither flakes nor flatters.

## What a slow machine does to a promise

"Nothing is dropped without a fault" is a promise, but on a shared test machine a starved process is a
paused process that nobody wrote down. Enforcing the rule always would make tests flake. Leaving it off
would leave promise 5 with almost no check at all.

So a drop, refusal or revocation needs an excuse: a recorded fault, or a stall that the history itself shows
(a slot without a block, a short block, a reply slower than 400 ms). The weakness is plain: a bug that
stalls the chain excuses its own drops. The report therefore counts what was excused, and `--strict` allows no such
excuse. The 750,000-purchase run below passes with `--strict --verdict 1.5s`.

Staleness has the same trap from the other side, since a slow client makes every node look behind. Answers are judged from when
the question was asked, against finality that the same host had already seen. Events have no question, so only
three old heartbeats in a row count.

## Size

A send and its reply are one record, written when the reply comes, and the chain is read first. Then the clients' records
stream past it, and nothing has to be matched up in memory. The chain is kept as 64-byte rows without pointers, found through an
eight-byte key within each second of expiry. Filling that table with 45 million made-up payments took 3,762 MiB, or 87 bytes
each, before the garbage collector's headroom. A real history of that size has not been checked yet.

A run of 750,000 purchases among 3 million accounts (4 validators, 5 read nodes) left a history of 451 MB, of which the opening
accounts are 84. Three checks of it each, on 32 cores that were busy with other work, more so in the second row:

| finding an account by | wall time, s | CPU, s | peak, MiB |
|---|---|---|---|
| one Go map | 7.6 to 7.8 | 25 to 26 | 802 to 809 |
| binary search within a two-byte prefix | 5.8 to 6.5 | 22 to 24 | 627 to 642 |

Signatures were expected to dominate, and they are 61% of the CPU. But they run on every core, and the wall time is the serial
replay, in which merely filling the map took 2 s.

## State roots

An incremental tree would be a second copy of the ledger's cleverest code, with room for the same mistakes. The checker
builds each root from nothing, and so can afford only some when there are millions of accounts: 7 of 69 in that run, the last
among them. A wrong balance stays wrong, so the last root is the one that matters.

## Does it catch anything?

The tests invent a flawless run, plant one flaw at a time, and require the right rule to fire and no unrelated promise to be blamed.
A second table holds what looks wrong and is not, such as a refusal of bytes that another send got accepted.
