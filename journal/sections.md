# Later accounts, and snapshots in pieces

> Area: state. Accounts and snapshots come in sections that are checked alone. Addresses are stored and sent once, a checkpoint copies nothing, and frames name every account by number.

## The problem

A review measured a ledger of 3 million opening accounts and 27 million later ones. Loading it took 38 to 45 s, payments executed five times
slower, and one merge stalled for 1.3 s. The later accounts lived in a Go map and two slices, which were copied whole as they grew.
A checkpoint of 100 million accounts held the voting loop for 3.2 s.

Reading the code showed three more faults, each of which could leave a node unable to recover at all:

- A snapshot could not exceed 2 GiB, which is about 80 million later accounts. The limit was there because nothing could be checked before the last byte.
- A source replaced its snapshot every 30 s and kept two. A download that took over a minute could never finish, and began again from nothing.
- A node that did finish after a minute was by then over 600 partial blocks behind, and so was sent another snapshot.

## What was chosen

**The accounts are cut into sections of 16,384**, each with its own arrays and its own subtree of the state's Merkle tree. Nothing is ever copied whole.
State roots did not change, because a section is a power of two of pages. The index of later accounts is a flat hash table of eight-byte cells, in 1,024 shards that grow separately.

**A snapshot is a certified list of pieces.** Its head gives each section's root, so the state root follows from the head, and each piece is checked as it arrives.
The certified number of accounts then bounds the memory, and no limit is needed. Tendermint's state sync has the same shape. The work is also spread over the
download, so the core needs no goroutine for it and the simulator runs the same code.

**Addresses are stored and sent once.** They are 20 of a later account's 27 bytes in a snapshot, and never change. Without that, 100 million accounts
would mean writing 2.7 GB for each checkpoint. It also makes a download resumable from any peer, which matters because validators take their checkpoints at different blocks.

**A checkpoint copies nothing on the loop.** While one is being written, each merge notes the values that it overwrites in the sections that are still to come.

## What was weighed and not built

- *Copy-on-write sections.* One block at 25,000 payments a second touches nearly every section, so the first merge would copy all balances, 800 MB at 100 million.
- *Checkpoints as differences from the one before.* They would be about 10 MB however many accounts there are. But a snapshot would be a chain of files, and
  a section could be checked only after the last of them. Spacing checkpoints by payments bounds the cost for each payment instead.
- *The ledger outside Go's heap,* so that the collector's headroom does not double it. The pure packages would need system calls, and every
  owner would have to free it. The program lowers the collector's percentage as the heap grows instead, which is cheap because the ledger has no pointers.

## Measurements

`BenchmarkLaterAccounts` has only later accounts. One run, on four threads of a 32-core machine whose load average was about 50, with the files in the page cache:

| accounts | live bytes for each | open | execute and hash receipts, each payment | merge and state root, each block |
|---|---|---|---|---|
| 3 million | 42.9 | 0.4 s | 1.5 µs | 41 ms |
| 30 million | 43.0 | 2.2 s | 1.4 µs | 69 ms |
| 100 million | 42.8 | 14 s | 1.8 µs | 118 ms |

Whole networks ran on a quiet 32-core machine, in this order: five validators in five regions, one read node, 3 million opening accounts, 25,000 payments a second. No run had a violation.

| later accounts | length | 'paid' p50 and p99 | longest silence | a validator's peak memory | its CPU for each payment |
|---|---|---|---|---|---|
| none | 60 s | 152 and 284 ms | 173 ms | 494 MiB | 47 µs |
| 27 million | 90 s | 164 and **851** | **363** | 1,656 | 54 |
| none | 60 s | 160 and 247 | 174 | 487 | 52 |
| 97 million | 130 s | did not finish within the 8 minutes that it had | | | |
| 27 million, with a kill and a lost disk | 85 s | 161 and 246 | 208 | 1,735 | 52 |

That is 45 to 48 bytes for each further account. The killed validator voted again 5.6 s after its restart, and the one without a disk after 34 s, of which 28 were the download.

The second run missed both targets for waits, in its first nine seconds. [Later runs](growth-before-0.2.md#accounts) include 100 million accounts.

## Why 100 million timed out

The nodes were not at fault. The lab derived a key for each account (15 µs), paid each through the ledger on one goroutine, and the checker then built its
index on one core, at 600 ns an account. A bench run now derives only the keys that its schedule uses, opens the accounts in one call, and indexes on all cores.
A run of 100 million still takes 150 s to start and 80 s to check. One more run was lost to a time limit before the checker's share was found.

Loading a checkpoint now fills the index on four goroutines. In three alternating pairs at 30 million, on a busy machine, opening took 2.0, 3.3 and 2.6 s before, and 1.9, 2.3 and 1.9 s after.

A validator now asks for a snapshot's next mebibyte before it checks the last. Side by side, one that had lost its disk at 30 million voted again after 31.1 s before, and 23.5 s after.
More chunks in flight were not built: this is already over the 200 Mbit/s that the runbook asks of a link.

## The slow start

Three runs began with 8 to 19 slow seconds, at 3, 30 and 100 million accounts, and then looked like all others. The first guess was that the devnet's copies
of the data folders were still being written. That was wrong: it happened again with the copies synced, and at 3 million, where there are none.

The validators were not late: they refused nothing, and blocks became final at most 0.8 s apart while shops were 2 s behind. With one read node, the shops of all five regions share one
connection, and each takes every receipt. In a profile, the load's one goroutine for that connection needs 19 µs a purchase, which is half a core at 25,000 a second.
And each of the three runs was the first on its virtual machine to use so much memory, where the first touch of a page is slow. The load's heap grows until its first collection, which comes later with more accounts.
So the load probably fell behind its own stream. With a read node for each region, the same two sizes on another new machine had no second over 225 ms.
That pair also had three validators in place of five, and a later commit, so it is not proof. With `--regions`, give each region a read node.

## On a starved machine

Four runs with a kill and a lost disk, at 30 million accounts and 25,000 payments a second, were made while other work kept the load average at 74 to 113 on 24 cores. Shops were 17 to 44 s behind.
Two failed their check. In one, the validator without a disk took 62 s, and the checker excuses its refusals for only 30. That led to the faster download.
In the other, 70,488 acceptances had no verdict when the load gave up, 30 s after its last send, with its shops further behind than that. Neither shows a wrong answer, and neither was rerun as it was.

## Later accounts by number

A frame named an opening account by its number, and a later one by its 20 bytes. On a chain of later accounts that is 34 more bytes for each receipt, in the stream and on disk.
Numbers are the same on every node, but a node that is catching up decodes frames on other goroutines, well ahead of its ledger.

- *Number only accounts that are older than any node can decode ahead,* which is a few minutes. Every node would have to remember how many accounts there were at each block, also for history that it fetches. Not built.
- *Decode on the writer's goroutine.* That would put a quarter of the work of catching up back on the loop. Not built.
- *Postpone a frame that has an unknown number* until its parent is executed. Built. All other frames are decoded and checked where they were.

A postponed frame may be false, so three things had to change. A validator executes a fetched run before it revokes anything, where a mismatch used to be a panic.
A read node caches a frame for its followers only once it has checked it. And false receipts that waited in a rival branch blame nobody, since another relay may have sent them.

Encoding an old frame has the opposite problem: today's ledger knows accounts that the frame itself opens. The receipts are enough to tell. An account that
paid, and had not been credited in that frame, is older than the frame, and so are all with lower numbers.

## What is left

- A node that loads a snapshot holds its old ledger until the new one is whole. It also writes the new checkpoint on its loop, but does not vote then.
- The checker excuses a fault for 30 s after its end. A lost disk takes longer than that at much over 30 million accounts, so such a run fails its check.

## What went wrong

Reading the nonce of an account that existed only in a layer ran past the last section. The model test did not read nonces. The simulator found it on its first seed, once its accounts were made to straddle a section.

The first version resumed with the count of held sections from the start of the download. When the source had meanwhile dropped that snapshot, all addresses came
again. A test that counts the bytes found it. The first version also let an honest peer finish a download that a liar had begun. That was sound, but a liar's download is now dropped, which is simpler to reason about.
