# Taking the replica apart

> Area: state. The replica's reader became seven types, each with its own state.

## The problem

At 248c536e `replica.Reader` had 194 methods in 30 files, and any of them could touch any of its state. Fourteen packages took all of it.
Work on speed, on read nodes and on recovery all had to edit the same type.

## What we did

We moved code and changed no behaviour, as with [the core](taking-the-core-apart.md).

| type | methods | its own state | reads |
|---|---|---|---|
| `Reader` | 10 | the parts, and waiting proofs of balances | |
| `Blocks` | 36 | the published view, the head, and the ledger with its lock | the known epochs |
| `Feed` | 20 | recent frames, and its patience with damage | blocks, epochs, forks |
| `Payments` | 11 | recent receipts trees | blocks, feed |
| `Epochs` | 30 | committees and consents | blocks, forks, the chain's end |
| `Snapshots` | 24 | the checkpoints | blocks, epochs, forks |
| `History` | 40 | what archives hold | blocks, bodies, forks |
| `Bodies` | 7 | the rows of sub-blocks that are still owed | blocks |

The encoding of receipts became the package `receiptblock`. The lane, the streams, the look-up of requests, the stopwatch and three decoders now take a part or a small interface.
The simulator's traces were equal across each of 82472bac, 82c8fb7d and fd2195d8, in 200 to 205 runs. None was at full load.

| choice | why |
|---|---|
| Types in one package, not a package each | All read one immutable `view`, and that is what makes an answer consistent. Packages would have had to export it. |
| `Reader` embeds `Blocks`, and names the other parts | Nearly every caller wants tips and headers. For the rest, a call says which part it needs. |
| A throwaway program rewrote the calls, by their types | A step touched about 60 files that others were changing, and could be made again in seconds. |

## What is left

`Writer` has 70 methods, and reaches into the parts. `Forks` and `Ending` still hold the whole `Reader`, and so do the API, the relay, backfill, catch-up and `verify`.
`History` has two jobs, archives and gaps, which call each other.
