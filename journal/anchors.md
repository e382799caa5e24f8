# Anchors

> Area: consensus. A small synced record outside every image proves a disk after a power cut. One table says what a validator may then do.

## The problem

After most hosts had rebooted, the chain waited for every validator and for an operator, who had to type two numbers. A wrong one could begin a second chain.
Nine more halts and four losses had the same cause: after a reboot nothing outside a host remembered its votes, so a sound disk looked like an image.
[Every patch inside that model](limits-of-recovery.md#one-rule-about-witnesses) had forked, or ended one halt only.

| option | why not |
|---|---|
| Assume few images, and wait for 27 of 40 | It breaks the promise that a minority of disks may be old. |
| Larger locks | 21 answers beside 19 images need locks of 39. |
| A counter that moves at each start, or a record that is written once a second | An image from after its last move passes. `PER_START` and `LATE` fail in `model/anchor.pml`. |
| **The marker, synced, on a volume that is in no image** | Chosen. It costs a sync for each vote, and one assumption: a key has one anchor, which never goes back. |

## Decisions

- **The file has two slots of two copies.** Two slots survive a torn write. But a slot that rots later looks torn too, and the anchor would silently go back by one vote. So each slot is written twice, in one write.
- **A validator never makes an anchor.** An empty folder is most likely a volume that is not mounted. It exits with an ordinary failure, so that a late mount needs no operator.
- **All chains are in one file.** With a file for each, a deleted one would look like a chain on which the key had never signed.
- **An adopted anchor is in force only once its validator has rejoined.** A marker's proof may be that of a host which the key had left. `EAGER_ANCHOR` forks.
- **The anchor keeps two markers.** With one, a start on an empty mount point moved it on, and the true disk then counted as lost for good. Had a majority done so, the chain would have ended with all its disks in the rack. That disk is now unproven, as it was before anchors.
- **A founder's fresh anchor begins no chain.** The guards on successors and on `--begin-by` hang on `resume --first`, and a copy of a fresh anchor, taken with the key's offline copy, is the likeliest mistake.
- **But it makes that order last.** A test once ended with three validators that had never voted. If all founders are killed between the order and their first votes, the order dies with them. A founder that has never held one now counts as proven once it does. Without that condition it is the model's `FIRST_PROVES`, which forks.
- **Peers are told of an anchor.** They then make no guess that its disk is old, and count it as they would a validator that has rejoined. They still believe an incarnation that they saw rejoin, which catches some anchors that do go back.
- **The note is in the same file.** A vote can wait for a note's write. Two files would avoid that, and were not needed for the figures below.
- **No votes stand in for a note any more.** That rule let a noted rival be sealed. The price: a validator that loses its note needs a supermajority of the others, which three or fewer never have.

## Wrong guesses

- **That the host's marker could stay as it was.** A key that moves with its anchor begins no incarnation. If the anchor is then lost, and the key returns within 15 minutes, the old marker proved an old disk. The first version had this hole. It is `HOST_KEEPS_PROOF`, which forks after 73,940 states. Beside an anchor, the marker now carries only the time.
- **That an anchor alone makes one witness fewer safe behind a cut link.** A validator campaigns, and opens its lane, before it has synced that round. So its own disk did not bound its fence. It now does neither more than two rounds ahead of its disk, and a fence three above that is safe with no witness at all.
- **That a hanging disk would test that bound.** Such a validator is never named as a successor, so the first test passed without the rule. The second names it by hand.
- **That the simulator's judge of time needed no change.** It allowed a cold start only if all but one had lost the time. Seed 81 of `storm-anchors` had one by a bare majority, which is now the point.

## The jump of chain time

With a prototype of anchors, seed 340 of `storm` had two validators disagree by 2 min 37 s.

1. At 4.551 s validator 1 led a cold start, and was killed before any lock. Its marker kept that time.
2. At 6.405 s it came back with that time, and validator 0 borrowed it. Again nothing was locked.
3. At 6.722 s it lost power, and its wall clock jumped. It led another cold start, at the wrong time, as the rules allow.
4. Validator 0 still had the borrowed time, so it rejoined without waiting to hear the new one.

Anchors only made cold starts follow each other quickly. The cause is the known one in which [a clock steps back](bugs/known-clock-steps-back-after-a-cold-start.md): nothing said whether a time had led to a lock.
A time is now *untried* until it has. It stays out of the marker, gives way to a tried one, and lapses for a borrower when its lender loses it. With only the last two rules the seed still failed. With all three, the prototype passes it.
The flag travels in the last bit of the floor, which is always 0, so earlier builds read it as one nanosecond.

## Figures

The simulator ran 40 validators in five regions, at 25,000 payments a second, for seeds 1 to 5.

| the anchor's sync | p99 of 'paid', ms |
|---|---|
| no time | 191, 192, 193, 199, 195 |
| 2 ms | 192, 193, 193, 200, 196 |
| 10 ms | 192, 193, 194, 201, 196 |
| 50 ms | 224, 224, 225, 228, 225 |

On real processes, five validators and five read nodes shared four cores of a busy machine, with the regions' distances, at 1,000 a second. The runs alternated.

| added to the anchor's real sync | p99 of 'paid', ms | p99 of final, ms |
|---|---|---|
| nothing | 184, 185, 188 | 572, 575, 575 |
| 10 ms | 188, 186, 188 | 584, 584, 586 |

In `majority-returns.json` all lose power and their unsynced writes, and a bare majority returns after 5 s. Nobody gave an order, and every real run passed `--strict`.

| run | from the return to a final block |
|---|---|
| 3 of 5 real processes, 1,000 a second, 20,000 accounts | 940, 863 and 911 ms |
| 5 of 9, the same | 1,287 ms |
| 21 of 40 in the simulator, 5,000 a second, without the time to load a ledger | the longest gaps between final blocks were 6.3, 5.9 and 6.0 s, of which 5 s were the outage |

At 100,000 a second, one simulated run had an outage of 3 s, 21 validators back, and the other 19 back 8 s later. Each could check 225,000 signatures a second. The longest gap between final blocks was 4.3 s.
But **that run failed its check.** The wallets' retries overloaded the chain until the run ended, 70,829 of its purchases were never paid, and 333 drops had no excuse. The cause of those drops was not traced.

Forty real validators and 20 read nodes then shared 32 otherwise idle cores of an AMD EPYC, at commit 77a4f99f, with `--regions --strict --seed 5`, at 5,000 a second and with 3 million accounts. The runs alternated.

| added to the anchor's real sync | `proposer-dies.json`: p99 of 'paid', ms | `majority-returns.json`: from the return to a final block, ms | its sends refused as `overloaded` |
|---|---|---|---|
| nothing | 218, 204, 210 | 1,679, 1,237, 1,386 | 8,170, 2,171, 2,410 |
| 10 ms | 228, 206, 211 | 1,298, 1,303, 1,296 | 2,238, 0, 0 |

All six runs of `proposer-dies.json` passed. Every purchase of `majority-returns.json` got a verdict, but **four of its six runs failed `--strict`** for those refusals: five seconds of retries arrive at once.
The first run, whose host was the most disturbed, also had a wait of 1.5 s for witnesses, and 50 sends that a returning validator refused as `behind`.

Not measured: 100,000 a second on real processes, and a large ledger with cold caches.

## What became of the known issues

| issue | with anchors |
|---|---|
| `resume` on images; `--first` again, and its false chain's payments; a restart beside an image | refused |
| most hosts reboot; a stop across a change; crashes as a newcomer votes; newcomers beside lost disks | the chain goes on |
| exactly half are sure; a backup's guess; a late status; a missed change after rejoining; a cut link | the chain goes on |
| a new host or a restarted newcomer pauses sealing, or ends it beside a dead validator | it seals. The issue stays for a lost anchor |
| votes vouch despite a noted rival | the rule is gone |
| a restart loses its base, most of its disks, or a key | Each test was run again with anchors, and each is still stranded. What is lost there is a block or a key, which an anchor does not hold. They go with restarts. |
| both sides of a fork have restarted | not tried, since no disk is in doubt there. It goes with restarts too. |

A validator without an anchor still has the first three rows. Making anchors compulsory would end them, and let incarnations, the freeze and `resume` go.
