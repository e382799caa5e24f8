# Where a returning validator's time went

> Area: consensus. Seven delays in a return, and neighbours that fetch across a distance only once.

## The problem

When a majority needed validators that had missed 20 s at 25,000 payments a second, finalizing resumed after 3.3 to 3.9 s on separate hosts, and 2.4 to 2.9 s on one machine.
The aim is 2 s, and the simulator, whose processors and links are free, needs 1.2. On hosts whose regions were joined by 25 Mbit/s, validators that fell behind never recovered.

## What a trace showed

I logged every dial, request, answer and execution in `scenarios/majority-needs-laggards.json`. The machine was busy, so the times are rough.

| finding | cost in the trace | change |
|---|---|---|
| The bulk connection was dialled only after the live one. | The first answer waited 240 to 480 ms. | Both are dialled at once. |
| The feed's window was halved for each slow answer, and a busy receiver makes every answer in flight slow. | It fell from 8 MiB to one partial block, and the receiver then ran dry. | It is halved once for all that were in flight, and grows by the bytes acknowledged. |
| A state root was begun for a block, and hashed to the end on the loop although the chain had signed it meanwhile. | Probably the many steps of over 100 ms, where the quickest took 13. | Such a chore is dropped where it stands. |
| Accounts were looked up again although the receipts name them by number, and execution searched the layers of three unmerged blocks. | 1.67 µs a payment in `BenchmarkCatchUp` | The numbers are kept, and old blocks are merged at once: 0.93 µs (one run each). |
| The first partial block after the halt signed a state root, for which the laggards had to hash most accounts. | Over 300 ms | No root is signed for a second after a halt. |
| A feed ended when its first answer only replaced the unlocked tail, or when its source was a neighbour that was still catching up. | A round trip, and the place at the source | It stays open while the validator is far behind. |
| After that, the old feed's answers could leave the receiver in the middle of one of the new feed's, which it then ignored. | 1 s, once | An answer that overlaps is taken. |

Timed alternately on a 32-core machine, before the last row and the second half of the one above it, finalizing resumed after 1,863 / 2,526 / 2,149 ms, against 2,625 / 2,798 / 2,649.
The host withheld processors in the last two runs of the new code, and the last of the old.

## Other designs, which were not built

- **A difference of states in place of the payments.** It would have to carry the replay memory, which is 39 bytes for each purchase of the last 10 s, and each changed balance. I estimate 15 MB, against 17 for the receipts. It would save execution, but leave the validator without receipts to serve.
- **Fetching from several peers at once.** When a bare majority needs 19 laggards, only two validators have the history, so their links are the limit however it is divided.

## Thin links

Each laggard asked the nearest validator that was well ahead. If a whole region was behind, that was eight feeds over one thin link. Afterwards each fetched the sub-blocks,
five times as many bytes, from every other validator in turn at up to 16 MB a second.

Now a validator takes history from any peer that is less than half as far as its source and has more. If such a peer has just as much and a lower number, it waits for that one to fetch.
That order has no cycles, and needs no new message. The wait is bounded, so a dead or lying neighbour costs 300 ms and four round trips. The sub-blocks come from the nearest peer that has them,
and the time spent waiting for an answer counts as work, which earns four times as much rest. History is sent in brief from 5,000 payments on, and not 25,000.

In the drill `majority-needs-laggards` the deeper tree costs nothing: the gap between final blocks was 1,181 ms in the median of eight seeds and 1,560 at worst, against 1,164 and 1,803.
Unit tests cover the choice of source. Its effect on thin links between real hosts was not measured for this entry.
