# Room in version 5

> Area: releases. Reasons, indexes and versions grow into bits that were always zero, and the chain names its oldest client.

## The problem

The formats of version 4 were full. A reason for a decline had four bits, and all 15 were taken. A receipt's index had 16 bits. The header had no version and no spare field.
And both libraries stopped at any later version, so each change of the rules shut out every deployed till. Old blocks, folders and indexes had to keep their bytes.

## What was chosen

One rule served four times: **a value that fitted keeps its bytes, and a larger one uses bits that were always zero.** So no encoder needs to know the version, and no stored row is migrated.

| | chosen | not chosen |
|---|---|---|
| reason | The outcome's fourth bit says that a byte follows. | Two bytes from version 5 on. Every leaf, event and proof would need its epoch's version. |
| an unknown reason in JSON | Later names end in their number. | A field `reason_code`. The index's rows, webhooks and saved receipts would all have to carry it. |
| receipt index | Its third byte takes the seq's first. | A wider field, which changes the state root's entries, and three tables of every folder. |
| oldest client | The upper half of the version's `u32`. | A new field in the act. Nodes of 0.3.0 must read the very act that switches to 5, to say that they are too old. |
| header | A version byte in front, and one hash for extensions: 33 bytes more. | Leaving a zero extension out. It saves 32 bytes only until slices use it. |

A frame's receipts have 256 rows on the disk, and their keys must stay. A fuller frame puts several runs into each row.

Version 5 allows 262,144 payments, but validators neither propose nor vote for more than `ProposedPayments`, 65,536. Otherwise one faulty proposer could lock a partial block that no link can carry.
Whoever raises it must make it depend on the version, and raise `peer.MaxMessage` and the answers' limits in `backfill` and `reader`. The relay's limit follows by itself.

## The index's positions

The manual tells users to write `position / 65536 <= final_seq`. Wider positions would make that query leave out new payments without a word, and would need every row rewritten.
A threshold beyond which positions are wider breaks the query too. So a wide partial block takes several stored seqs, as a successor's already count on from its parent's. Nothing changes until the first one comes.

The test has two wide partial blocks. To find conversions that it misses, the index's other tests were run once with every partial block stretched to three seqs.
That found a wrong guess. The moment at which a member joins a group was converted when it was noted, but an index that lags does not yet know where a stretch begins, and so told the wrong account.
Moments now keep the chain's count. The only test that still failed so was one that counts the rows of `partials`.

## Old programs

Nodes guessed at the programs of 0.1.0 by the order of their calls, and kept files and messages for a rollback to it. All that is gone, with four rules that only kept new messages from old peers.
A library now claims its version, and is refused outright once the chain needs more. 0.3.0 refused only its payments, which was enough while receipts kept their form.

A chain before version 4 has faults that lose money. Refusing to start on one would also stop a new node that replays such an epoch, and the export of an ended chain. So a node starts, and takes no payment but the switch.

The upgrade test's load ran in shifts of 50 s, and now of 12 s. On four cores the rolling upgrade from 0.3.0 took 78 s, and 97 s with a bucket, each with a few seconds of waiting for its turn.

## The replica's halves

A read node that follows only some accounts will have no ledger. `replica.Chain` has the headers, epochs, seals, forks and the end, and `chainWriter` extends and locks it. A test follows a chain with those alone.
They stay in one package, since the feed, the history and the ledger's chores all read one published view.
Such a node still needs its own way to open a folder, receipts that name accounts by address, and a feed of those. It must learn of epochs by their proofs, as a client does. `rpc` and `eth` still take the whole replica.
