# Homes, and the header's commitment to slices

> Area: clients. A header commits to slices, so a small node can prove that none of its shops' payments is missing.

## The problem

A read node executes the whole country to serve a few hundred shops. A small node can take only their receipts, each with today's proof. But its parent can then leave a payment out, or misstate its signer,
and "nobody paid" is the parent's word. Slicing by address does not help a processor: an earlier prototype found its 750 shops in 683 of 4,096 slices. So the shops must share a slice, and the header must commit to each.

## What was chosen, and what was not

| question | chosen | rejected |
|---|---|---|
| a home's name | its keeper's address | 4,096 numbers, as in the prototype. Somebody must hand them out, or one stranger takes them all |
| who may join | whom the keeper has admitted | anybody. A busy stranger could swamp a small node, or make it hold payments that it must not see |
| the tree | a leaf for each slice that is paid, which names the next | a fixed tree, which needs numbers, and costs a quiet chain as much as a busy one |
| when a move holds | from the next partial block | after some seconds. That needs a timer in the state, and still has one partial block where it changes |
| knowing the members | a trie of each home's, under the header | replaying every move since the genesis; a proof of each member's record, which shows 15 other records and not that the list is whole; a sum of hashes, which a parent can solve for |
| slices by address | 256, with every account, whether or not it has a home | 4,096, with only the homeless. Their followers would need a list of who has left, and each leaf costs hashes |
| a declined move | not listed in the home that it names | listing by terms alone, which could run beside execution, but lets a stranger write into any home |

The first plan made a second move in one partial block illegal, because the home in the middle would not see the account leave. Listing a move in the home that it really leaves needs no such rule.
A leaf shows its neighbour's digest, and a list of two or three places can be guessed. So a digest begins with a receipt's id.

The homes are records. A `slicing.Directory` mirrors them, and never changes, so a rollback drops it with its layer. It keeps ten minutes of moves, and is turned back to cut old partial blocks.

## What it costs

A partial block has 10,000 payments: a third to one shop, four fifths with a fee, and a quarter with a signer. Three million shops have 4,000 homes.
These are `BenchmarkCommit`, `BenchmarkFinish` and `BenchmarkCut` on a quiet AMD EPYC of 32 cores, as the range of three runs.

| the first form, for one partial block | one core | eight |
|---|---|---|
| the whole commitment, if nobody has a home | 1.8 ms | 1.9 to 2.0 ms |
| with the homes | 5.6 to 6.3 ms | 2.6 to 3.3 ms |
| what is left for the beat, if the payments have executed ahead | 2.7 to 2.8 ms | 1.4 to 1.7 ms |
| if all 10,000 payments are moves | 124 to 135 ms | 35 to 45 ms |
| cutting it, once for all children | 9.1 to 9.8 ms | 3.9 to 5.1 ms |
| encoding one home's cut, of 1,545 bytes on average; verifying it | 3 µs; 14 µs | |
| loading the directory, when a node starts | | 3.0 to 3.5 s |

`BenchmarkReplay` plays 100,000 retail payments a second to one validator, with no homes. Without the commitment it took 20.0, 21.1 and 22.9 µs a payment, and with its first form 20.6, 21.3 and 24.6.
That difference is within the noise. The whole commitment with three million homes is about 3% of such a validator's time.

The first form sorted the places at the end. The present one adds each receipt to its slices' lists as it executes, so only hashing is left for the beat, beside the ledger's own closing.
The two were compared only on a very busy Xeon, in turn, three times each:

| left for the beat | one core | four |
|---|---|---|
| the first form | 2.5 to 2.7 ms | 2.0 to 2.5 ms |
| the present one | 1.6 to 1.7 ms | 1.3 to 1.6 ms |

So **the aim of 5% of a validator's time is met, and that of 1 ms of the beat is missed.** Each home that is paid takes three hashes, and one machine's cores shared them poorly.
Hashing long lists as they grow, and fetching the short ones' memory together, then gave this on the quiet EPYC. The two were not measured apart.

| left for the beat | one core | eight |
|---|---|---|
| before | 1.26 / 1.32 / 1.22 ms | 1.30 / 1.30 / 1.30 ms |
| after | 1.11 / 1.14 / 1.09 ms | 1.06 / 1.11 / 1.18 ms |

The rest is five blocks of SHA-256 for each of some 3,300 homes, and the last 272 receipts. A leaf names its neighbour and the tree goes by position, so only another format could hash those early. It runs beside the ledger's closing.

**Wrong guesses.**

- More cores were expected to bring the whole commitment under a millisecond. Eight did not speed it up at all without homes, and only halved it with them. It had to leave the beat instead, and now grows with the execution.
- A filter in each shard of the directory was meant to halve the lookups, since payers have no home. On a busy machine it took 8.3 and 7.2 ms to 6.8 and 7.0. It stayed, but the cache misses of shops remain the largest cost.
- Moves were first applied through maps, on one core, and each shard was rebuilt: 201 ms for 10,000, and 7.2 s to load three million, on that busy machine. Sorting them into buckets gave 148 ms and 4.9 s on one core, and 68 ms and 2.8 s on four.
- Each step of a child that was catching up turned the directory back from the present. With 200 blocks of one move each that was 29,614 jobs. A node now keeps the four directories that such children have come to.

**Moves are rationed.** They fall on the beat, and one funded account can make any number, by joining and leaving its own home. On four cores of a busy Xeon, `BenchmarkCommit` took 5 to 6 ms
without moves, 9 to 14 ms with 160, and 83 to 114 ms with 10,000. With 1,000, the first limit that was tried, it took 38 to 52 ms at a busier time: the first moves are the dearest.
So the lanes together take 160 a beat. That is also under a million in ten minutes, so a flood cannot make parents forget the homes that their children need. Three million shops take half an hour to move in.
Counting a move as several signatures was rejected, since that slows only the queue of checks. A flood from many accounts can still delay other moves, and a validator can ignore its own share.

## The feed

Each child has a goroutine that pulls the replica's feed, as a full follower does, so nothing queues for a slow one. All share one cutting of each partial block.
Old partial blocks, starts and cuts of over 256 receipts each take turns on a quarter of the processors. The turns are first come, first served, so on an open node strangers who ask for large slices can delay a hub.

A child is not told of finality or revocations. It derives them from headers and certificates, which it must check anyway.

## An index of a share

A node's shares went by payee, so an index of a share took every receipt and dropped most. With `payers` the node chooses. Slices by address were not used: an index believes its nodes, and existing databases have shares by the last bytes.
But a payment is in the share of each party. Of 40,000 retail purchases, four shares held 16,921, 17,063, 20,230 and 34,760. The last has the fee account.
So four indexes divide the work badly: at 100,000 a second one must store 87,000, and [one index](index-intake.md) has stored 46,000 to 93,000. Leaving out other shares' rows in `parties` would help, but SQL users read those.

`scripts/index-bench` takes a database for each share. At 2,000 a second for 20 s, with one kill, all four agreed with the chain. **It has not been run at 100,000,** so that aim is not shown to be met.
