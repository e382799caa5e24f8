# Sliced read nodes

> Area: clients. A node for tills follows only its homes, from two parents at once, and checks what it must ask them.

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
The slowest of those runs broke promises 14 times, and the report of which was not kept. Three more runs had 270, 0 and 85 violations. In the first and last the host stole a quarter of the time.
All were late verdicts but two, which were [wrong answers](#what-failed).

## Crowds

These are from 32 cores, with no stolen time to speak of, and the nodes shared no work. The scenario kills the proposer after partial block 3, then kills a parent, and then has one lie.

    kestrel bench --validators 4 --readers 8 --sliced 1000 --accounts 200000 --rate 10000 --duration 10s --mix retail --clients shipped --seed 8417
    kestrel bench --scenario scenarios/sliced-crowd.json --clients shipped --seed 8417

| sliced nodes | machine busy | p50 of 'paid' | p99 | worst second | one node's cores, MiB and Mbit/s |
|---|---|---|---|---|---|
| none: shops at full nodes | 12% | 78 | 129 | 136 | |
| 1,000, two runs | 41%; 44% | 100; 103 | 195; 173 | 279; 183 | 0.013 to 0.015, 73, 0.25 |
| 2,000, with the faults | 67% | 116 | 390 | 586 | 0.015, 73, 0.18 |

No run broke a promise. Among 2,000, the purchases that each fault caught had a p99 of 198, 185 and 192 ms, and the first node caught the lie. Nothing was revoked, so that run did not try a rollback.
Each run's worst second was its first, for a reason that was not traced. With 2,000 no other second passed 229 ms, over all shops.

**1,000 nodes add 44 and 66 ms, against an aim of 25.** The likely cause is that all get each partial block at the same moment, and 125 queue for two processors. Only separate machines can tell that from the parents' share.

**4,000 nodes have no result.** With four parents they filled 91% of the machine before any load, and some served no shop after 30 s. A process of 125 took 0.65 cores, each parent 1.3, and the load's shops 3.5.
With eight parents and shared checks of signatures, they started and went through the scenario. That run was stopped by its time limit of 100 s while its history was being checked, so neither its waits nor its promises are known.

A later series had 12,000 shops, and gave each process eight processors. Seeds 9101 to 9103 ran without sliced nodes and with 1,000:

| | median | p99 | stolen | busy |
|---|---|---|---|---|
| none | 82 / 82 / 80 | 134 / 134 / 132 | 0.1% | 16% |
| 1,000 | 103 / 102 / 98 | 566 / 315 / 179 | 4.1 / 2.8 / 0.9% | 48% |

More processors were expected to shorten the queue, and the median did not move. The nodes add ten cores, so a second of processor time to each beat, which takes 32 cores 31 ms however it is divided. The p99 follows the stolen time.
With 4,000, nine nodes served no shop within 30 s, so the load never began. That machine was nearly full, and the cause was not traced. One suspect is that a child over twelve partial blocks behind must queue for each one.
`kestrel hosts` now runs sliced nodes, and `scenarios/hosts/sliced.json` is the run that one machine cannot make.

**A hub behind 32 Mbit/s,** with one parent, 70 children in all and retail at 100,000 a second in five regions (seed 9110), took 13.5 Mbit/s for 9,262 receipts a second, 0.16 cores and 138 MiB.
That is under half of a fifth, since busy shops and persons have no home. Its region's p99 was 5,126 ms and the others' 5,208 to 5,943: the host stole 18%, so the run says nothing about 300 ms. It had 11 violations, whose kinds were not kept.

### Memory

Short runs hid that the database's memtables grow to a full node's. Two `kestreld sliced` followed one home for 17 minutes, and took 78,000 receipts, which is over an hour's for 750 shops.

| memtable | resident MiB after 1 minute; 17 | its own, without the program's file |
|---|---|---|
| 8 MiB | 65; 96 | 15; 46 |
| 512 KiB | 67; 79 | 15; 28 |

The other 50 MiB are clean pages of nearly the whole program, which all its processes share. So 64 is missed, and only a program without the index and the other roles could meet it.

### Where a node's time goes

A node of a crowd took 5.8 ms a second, under four validators and almost without receipts, on a busy shared machine. The prototype took 5.

| certificates | headers' signatures | seals | sockets | subscriptions | slices' proofs |
|---|---|---|---|---|---|
| 27% | 15% | 7% | 15% | 9% | 6% |

A node in its own process takes over twice that, which was not profiled. An idle `kestreld sliced` took 0.014 cores and 62 MiB, of which 10 are its own. The benchmarks run the larger `kestrel`.

| idea | outcome |
|---|---|
| Check signatures once for both parents, and a certificate's in one batch | It was already so. |
| Check a proof once if both parents send the same bytes | Built. It can save at most half of the 6%, and was not measured by itself. |
| Check several certificates together, or skip some | Not built: it would delay locks. |
| Let the nodes of one process share their checks of headers and certificates | Built for benchmarks of over 2,000, whose report says so. It gains a real node nothing. |

## Logins

A node has no ledger, so it does not know an account's keys. Asking a parent for each event would block the stream, and asking each second would let a revoked key read for that second.
But the slices have every change of a member's keys. So the node fetches them once, and forgets them before it shows such a change, or takes one back. Meanwhile it answers `behind`, and the client resumes from its cursor.
A pending recovery takes effect at a time that depends on the chain's halts, which no slice has, so such an account is refused. All refusals read alike, though a member that has lately logged in is refused without the first `behind`.

## Stripes and races stay

Slices move tills off full read nodes, but every parent is one, and so is every node that wallets and indexes use. Those still take the whole stream from afar.
With 1% loss one connection [fell 11 s behind](lossy-stream.md), where stripes had a p99 of 52 ms. And with stalling validators, one parent had [a p99 of 131 to 153 ms](two-parents.md), against 95 to 109 for today's rules.
A sliced node's two streams work only because a slice is small. A hub's is not, and it has one connection to each parent, so it has not been shown to bear a lossy link.

## What failed

- A node passed on, as current, an answer from up to 30 partial blocks before its own final one. It has its blocks from the quicker parent and may ask the slower, so on a full machine it went back on what it had shown 14 ms before.
  Now a parent must reach that block before it reads the state, and any older answer is marked stale.
- A node refused a subscription at once if the partial block after its cursor lacked the account. The new home's node judged that by its own chain, which might not have the move yet, or had revoked it. Both nodes then said `pruned`, and the
  subscription ended for good: on real processes, in three of three clients whose move was rolled back. A node now judges only a cursor on its own chain, and clients forget a refusal when their cursor moves on.
- Sends were passed up with `proof`, which counts as 50 calls. Under the limits of `deploy/`, a node could have sent 100 payments a second. Only a send that waits now asks for one.
- Two pollers woke every node 40 times a second for nothing. Letting them sleep changed nothing measurable: 0.013 cores before, and 0.012 and 0.013 after.
- The first guess for membership was a proof of each account's record, when a till first asks. That takes half a second, and a private parent refuses it. The header's commitment to the members made it needless.
