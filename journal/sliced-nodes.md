# Sliced read nodes

A full read node executes the whole country, so 4,000 of them would take 4,000 cores and see every rival's sales. [Homes](../docs/homes.md) let a parent prove a slice whole. This is about the node that follows one.

## Decisions

| question | options | choice |
|---|---|---|
| Its chain | A small one of its own, or the full replica's half that needs no ledger | The replica's. Cursors, revocations, epochs, seals, forks and the rule for leaving a branch are then the same code, and a cursor works at either kind of node. |
| Failover | The tree's standbys and races, or two streams all the time | Two streams. A slice is small, and no timer decides anything. Both copies are verified, or a liar that is always second would never be caught. |
| Staleness | The parent's flag, or the tree's rules | The tree's, through `tree.Fixed`. A flag that lay in a socket during a pause would pass for news. |
| What it lacks | Refuse, or ask a parent and check | Ask. A till also sends refunds and cancellations, and many list only one node. `expired` invites paying again, so it needs a proof of absence. |
| Who is a member | The roster now, or for each partial block | For each partial block. A subscription is checked before every one, so it ends exactly where the new home's begins. A request is checked after its search, since the shop may move meanwhile. |
| A restart | Fetch the history again, or keep it | Keep it. A parent must decode and cut each old partial block again, and knows the homes of only ten minutes. The disk has the roster at the start of the history, and all else is replayed. |
| A parent that lacks the history | Jump at once, or wait for the other | Wait until the head has stood for 3 s. Otherwise whichever parent had just loaded a snapshot would leave a gap that the other could have filled. |
| The hub | A program of its own, or a sliced node with children | The latter. Only a child's start goes up to the hub's parent, since the proof of one home's members rests on all homes. |

These were chosen by reasoning, and only the choices were built.

## Figures

One node, in its own process, with two parents. The first row is from a busy shared machine, with the profiler on, and the others from 32 cores.

| network | receipts a second | cores | resident MiB | Mbit/s |
|---|---|---|---|---|
| 40 validators, idle | 0 | 0.021 | 67, of which 16 are its own | 0.35 |
| 4 validators at 100,000 a second, three runs | 56 to 62 | 0.017 to 0.020 | 76 to 77 | 0.54 to 0.59 |

The aim was 0.02 cores, 64 MiB and 1 Mbit/s for 750 shops, which have about 16 receipts a second. Memory misses it: 51 MiB are pages of the program's file, which holds every other kind of node too.
Signatures are over a third of the processor time. Forty validators and a full load together were not measured.

A hub of 250 homes took 183 to 191 bytes for each receipt, from one parent. A fifth of 100,000 payments a second is then 30 Mbit/s, against the 19 of the prototype. It was not run behind a thin link.

    kestrel bench --validators 4 --readers 4 --sliced 1000 --accounts 1000000 --rate 100000 --duration 10s --mix retail --clients shipped --seed 7402

**One machine cannot say what 1,000 nodes add at 100,000 a second.** Without them that load kept 32 cores 76% busy, and the p99 of 'paid' was 202, 422 and 661 ms. With them and the hub, the machine was full, and it was 2.8, 3.9 and 5.2 s, at sliced and full nodes alike.
The slowest of those runs broke promises 14 times, and the report of which was not kept. A run that was starved on one core showed only late verdicts and validators' refusals.

**4,000 nodes did not start on 32 cores:** 30 s after their homes were set up, some still served no shop. With its parents' and its shop's share, a node of a crowd took 8 ms a second on the shared machine, which makes 33 cores.

## What failed

- A node refused a subscription at once if the partial block after its cursor lacked the account. The new home's node judged that by its own chain, which might not have the move yet, or had revoked it. Both nodes then said `pruned`, and the
  subscription ended for good: on real processes, in three of three clients whose move was rolled back. A node now judges only a cursor on its own chain, and clients forget a refusal when their cursor moves on.
- Sends were passed up with `proof`, which counts as 50 calls. Under the limits of `deploy/`, a node could have sent 100 payments a second. Only a send that waits now asks for one.
- Two pollers woke every node 40 times a second for nothing. Letting them sleep changed nothing measurable: 0.013 cores before, and 0.012 and 0.013 after.
- The first guess for membership was a proof of each account's record, when a till first asks. That takes half a second, and a private parent refuses it. The header's commitment to the members made it needless.
