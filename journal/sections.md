# Later accounts, and snapshots in pieces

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

The second run missed both targets for waits. Its first nine seconds were slow, with a p99 of up to 1.1 s in a second, and the next forty looked like the other runs. The devnet had
just copied 3.5 GB of data folders without syncing them. It now syncs them first, but that this was the cause is a guess: the run was not repeated.

## What is left

- Waits at 100 million accounts have not been measured, and those at 30 million only twice. Nor has the run of two hours been made.
  Preparing and checking a run of 100 million takes several minutes, much of it on one goroutine.
- A frame still names a later account by its 20 bytes, and an opening one by about four. So a payment between two later accounts takes about 34 bytes more in the relay stream
  and among the receipts on disk. Numbers for all would need the receiver to have the sender's accounts before it decodes, which it lacks while it catches up.
- A validator asks for one MiB of a snapshot at a time. From a peer 20 ms away that is about 25 MB/s, so 100 million accounts would take about two minutes.
- A node that loads a snapshot holds its old ledger until the new one is whole. It also writes the new checkpoint on its loop, but does not vote then.

## What went wrong

Reading the nonce of an account that existed only in a layer ran past the last section. The model test did not read nonces. The simulator found it on its first seed, once its accounts were made to straddle a section.

The first version resumed with the count of held sections from the start of the download. When the source had meanwhile dropped that snapshot, all addresses came
again. A test that counts the bytes found it. The first version also let an honest peer finish a download that a liar had begun. That was sound, but a liar's download is now dropped, which is simpler to reason about.
