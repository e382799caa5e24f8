# A validator that is too slow follows by receipts

> Area: speed. A slow validator sheds the sub-blocks and stays one lock behind; answers are decoded side by side; snapshots go by payments.

## The problem

On shared hosts, validators that lost half of their time [trailed by 6 to 20 s](where-the-time-goes.md). We staged one: of three validators, one has few cores, and each of its threads is stopped for 55% of the time, for 2 to 14 ms at once.

It did the work twice. Within 16 partial blocks of the others it was sent every sub-block, and checked them, which was a fifth of its profile. It then got the same payments as receipts, because their partial blocks had long been locked.
Beyond 16 it was sent nothing and gained again. So it hovered at 1.6 s, where it could neither vote nor answer. A host too slow even for receipts fell behind without end: that is the ledger's part of the cure.

## The options

| option | verdict |
|---|---|
| Drop the sub-blocks on arrival | Not built. The host would still receive and decrypt them, and on hosts the kernel and the tunnel take a third of a validator's time. |
| Use the [backoff for thin links](backing-off-a-thin-link.md) as it is | Not built. That closes the lane, calls the node stale, and pauses even history while heartbeats seem to queue, which on a stolen host they always do. |
| **Shed:** ask for no sub-blocks, and keep a feed of receipts open at the head | Chosen. It travels as a full backoff without `Recovering`, so version 5's first builds already do their part. One run with such peers bore that out. |
| Feed it receipts before they are locked | Not built. It would save the 70 ms of a lock, but a validator would need a second way to extend and revoke its log. |
| Put off state roots while shedding | Not built. They were 9% of a laggard's profile on hosts, beside its loop. It could safely wait for each root to be signed, as long as it merges no further meanwhile. But increments need roots, so its restart would replay far more. |

**Nothing is given up against liars.** It takes only certified history, as before, and checks it as before. It never votes for what it has not checked, so each lock still means that a majority holds the signed payments.
Fewer hold them than all, for as long as the load lasts, as was so with laggards before.

Admission sees no change: one that sheds reports a backlog of 300 ms. Had it counted as away, an overload would have shed the slowest quarter again and again, down to a bare majority.

## What each change gained

These are alternating runs on a quiet 32-core machine, with retail traffic and the shipped clients. The slow validator's lane took up to a third of the load, where among forty it has a fortieth.

| ms from the proposer until it shows a partial block: median (p99) | before | shedding |
|---|---|---|
| 20,000 a second, one core | 1,655 (2,273); 1,621 (2,155); 1,583 (1,813) | 64 (1,370); 84 (687); 77 (912) |
| 35,000, two cores | 1,411 (2,399); 519 (1,154); 284 (1,085) | 188 (487); 208 (451); 77 (466) |
| 70,000, four cores | 2,239 (3,219); 915 (1,237); 271 (917) | 165 (525); 257 (483); 237 (439) |

Both sides have the [fix for blaming sources](bugs/slow-validator-blames-its-sources.md), and neither has the quicker ledger. The right one also decodes side by side. The p99 is that of the trials, which come ever more seldom.
In the first row's first run the clients' p99 was 594 ms with shedding, against 181. In the other eight it was 136 to 211, against 144 to 9,760.

**Decoding four answers at once,** and merging without rests meanwhile, was timed with the quicker ledger. The history had 55,000 payments a second, and the validator eight cores:

| thousands of payments a second | without | with |
|---|---|---|
| sound | 443, 535, 561, 577, 603 | 424, 427, 553, 565, 597, 611 |
| 55% stolen from each thread | 139, 158, 174, 185, 201 | 164, 183, 192, 198, 199, 204 |

So it gains about a tenth on a stolen host, within the spread, and nothing on a sound one. The slow validator's median lag at 70,000 a second was 97, 100 and 117 ms with it, and 178, 271 and 526 without.

**A source** spent up to 12% of its loop on feeds in the profiles from hosts. Two thirds of that read a partial block's sub-blocks from the disk, only to send its list. It now reads the first 32 KiB. We did not time that alone.

**A snapshot** needed a gap of 600 partial blocks, which at 100,000 a second is six million payments. Two million now suffice, if it is also the shorter. We chose that by estimate: fewer take seconds, and a snapshot leaves a gap to backfill.

## On hosts

With the first form of shedding, at 100,000 a second among 40, 90% of the validators showed the median partial block 60 ms after its beat. But one that lost 68% of its time still trailed by 6 s.
It shed, and yet in the one second that was traced its loop waited for 94% of the time. In two other runs such validators took nothing in their first second of shedding, and changed their source every few seconds, with megabytes on their way.

We inferred two causes from the code. The source opens its window only for acknowledgements that come within 200 ms, which such a host's seldom do, so it had one answer at a time. And the validator left its source whenever its own stall made that seem dead, or an answer took a second.
**A source now keeps six answers ahead of a peer that sheds, and that peer excuses what its own stalls explain.** Stops of 8 ms had been too short to show either.
With stops of 80 ms for 80% of the time, at 18,000 a second on two cores of a busy machine, the median lag was 227 and 235 ms, against 353 and 366. The p99 was 642 and 1,124, against 1,036 and 1,076.

## Wrong guesses

- **That a validator may lead as soon as it is level again.** In the simulator three of ten could check half of the load. After a trial began, their backlog was small for a moment, and the longest gap between final blocks rose from 513 to 817 ms. We inferred that one had been named as the successor. One that has shed now takes no turn for 10 s. The next run, with a third for the half, had 513 again.
- **That three partial blocks behind is the only sign.** Some runs hovered at 200 to 400 ms without ever shedding. The validator checked every signature, and history overtook each partial block all the same. So it also sheds once it has not been level for 500 ms.
- **That a trial could be judged once it was over.** On one core that left the validator a second behind. It is now judged from its first moment, and begins only from within one partial block.

With the rules forced on at any load, 500 seeds of the simulator's weathers kept every promise. Among 40 simulated validators of which 13 stall, the p99 of 'paid' was 228, 225 and 228 ms, against 229, 230 and 230.

With 20 simulated validators, of which seven stall and five others vanish for 3 s, the p99 was 3.7 and 3.6 s against 7.1 and 6.2. The longest gap between final blocks was 836 and 1,009 ms, against 1,806 and 1,046.
A real validator whose whole process stopped for 88% of the time, at 9,000 a second, gained nothing: 94 ms (535) with shedding and 78 (389) without, in one run each on a busy machine. It waited for its stops, and not for its work.

## What stands in the way

One that sheds shows a partial block only after its lock, so it is never within 70 ms of the beat. It still executes every payment, serves its lane and computes roots: a host too slow for those falls behind all the same. While it trails, its lane answers `behind` to a new key, as before.

Catching up is now all execution. On the loop, 87% of the profile was the ledger's, 6% merging, and 7% all else. With stolen threads it also waited for a quarter of the time at the barrier that ends the previews.
