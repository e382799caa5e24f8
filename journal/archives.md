# Dropping bodies, archives, and verifying a range

> Area: state. Validators may drop signed payments, a read node can keep them, and `verify` starts from ledgers that are kept along the way.

At full load a validator writes 447 GB a day, three quarters of it signed payments that are read again only by `verify`. Yet only a validator
could keep history, and `verify` could begin only at the genesis, which would take 275 core-days for a year.

## Dropping bodies

Deleting the rows was easy. The catch was backfill: it rebuilt receipts from bodies, so once every validator had dropped those, each replaced disk
would have lost the old receipts too. A peer now answers with receipts alone where it lacks the bodies, or where the asker would not keep them.

## Archives

Two other ways to feed an archive were weighed. Putting the bodies in the relay stream would make it four times larger for all the nodes on the way.
Fetching blocks through the public API would mean JSON of several times the size. So an archive runs the validators' backfill, over one HTTP path.
It notes each partial block that it locks as lacking its bodies, which is the state of a validator that has caught up in brief, and the same code fills them in.

The first version asked for the newest missing bodies and gave up when no source had them. An archive fed by another archive then starved, because its source
is always a second behind too. A pass now steps down past what it cannot get.

## A range

Signatures, links, certificates and receipts can be checked from any block on. Outcomes and state roots need the ledger from before it.

- *Replay the receipts from the genesis, without signatures.* It grows with the chain, so it is only the fallback.
- *Keep old checkpoints as files.* Their number would grow with the chain. Not built.
- *Keep them as rows,* which go into the same volumes as the receipts. Built. They are spaced by size, so they add about 2% to the receipts.

At first `verify` used these only with `--data`, and checked every signature from the ledger on. So it could not execute a range of a running node, nor one just after
the dropped bodies. Now nodes serve the ledgers at the archives' path, in pieces that are checked against the certified root, and `verify` gets from there to the range by receipts alone.
The same code checks history that has only receipts. That takes `--skip-bodies`, because a weaker check should not succeed unasked.

Before, at most eight blocks were checked at once, and the receipts root and the state root were computed on one goroutine. Now each core takes a block, receipts
root included, and the state root is hashed by sections side by side. In a profile, 1 µs of a payment's 18 is left on one goroutine.
On a quiet 32-core machine the whole command took 5.8 s on eight cores and 4.4 s on all, for 1.5 million payments and 3 million accounts. That chain was too short to show more,
since the time includes loading the genesis and opening the folder. No longer one was measured.

## An archive under load

At 25,000 payments a second an archive [kept up](growth-runs.md#archives), but fetched old blocks only about twice as fast as the chain made them. It stayed with one seed, which gives 16 MiB/s,
and rested for four fifths of its time, as a validator does. At a few times that rate it would have fallen behind for good, while the validators dropped what it lacked.
It now takes its seeds in turn and does not rest. That has not been measured at a higher rate.

## What is left

- A validator cannot fetch from an archive, so bodies that only archives have cannot come back to a validator.
- Raising `retain-bodies` does not fetch what was dropped.
