# Choosing the side of a fork

> Area: consensus. One rule says which side of a fork `compare`, `export` and a refill take; an archive follows its bucket.

## The problem

Two keys of five ran twice, which seals must withstand. The shorter side sealed a payment. The longer survived only as a read node that had joined by snapshot, and so lacked the hash to tell whether it had that block.
`compare` advised the longer side, and a shop's 902.00 became 2.00 in the successor. A test on real processes showed that.

That advice was itself a fix. Before it, a stale validator beside such a read node had been called a fork in which both sides must be kept, although nothing had forked.
Three places chose a side, each by its own rule. `compare` looked for a proven absence, `export` for a proven presence among the nodes that it was given, and a refill for the catalog with the most blocks.

## The rule

A chain may be kept only if it is shown to have every block that any node or catalog shows to be pledged. That is `checkPledges` in `internal/protocol/successor`.

| a missing hash | |
|---|---|
| is taken for "has it" | loses the sealed payment above |
| is always a refusal | refuses both sides of the case without a fork, since the stale one lacks the later seal |
| is a refusal, unless the side has a later pledged block | **chosen.** All pledged blocks lie on one chain while fewer than a third lie. Across a waiver they need not, so there it stays a refusal |

One case was left: no fork, sealing paused, and the longer side without a seal. Nothing that those two nodes held could tell it from the fork, so the shorter side is kept, and final payments are lost.
To make that rare, a read node now asks its upstream for the path from the latest seal to its lock, and stores it. The part of a path that lies in full tiles is the same for every later header, so the node can prove its seal for as long as that is the latest.

- Fetching the skipped tiles would have done too, at 8 KiB for each 256 partial blocks of the pause. Read nodes have no way to fetch tiles, and the question for a path was already there.
- Keeping the seal without its path was the first idea. `compare` would then have had only the node's word that the seal is on its chain.

The flags of `export` keep their names. Merging `--others`, `--given-up`, `--alone` and `--few-reports` would have broken every runbook, and none of them can override the rule.

## Buckets

A catalog is judged like a node: its database gives its lock, its epochs and its seal. Only one database is on the disk at a time, so a second round answers the questions that the first has raised.
With one archive in the bucket, both rounds and the refill share one download. With several, each database is downloaded twice.

`export` cannot know of a bucket that nobody names. Asking every export for `--bucket` or `--no-bucket` was weighed. But with reports from over two thirds of the validators, the bucket can hold no lock that they all lack.
So it asks only if the reports are too few. At first it also had to find a trace of an archive in the folder. But a read node's has none, nor has that of a validator which keeps everything, and an export from one dropped sealed blocks unasked.

An archive whose lock stands still follows its bucket, through the same `branch.Chooser` as a seed's stream. A refill at each start had been rejected earlier, since it waits for the bucket and gives up a sound folder.
If two sides go on from its lock and the rule allows both, it follows neither: a seed may only be down for a moment, and a lock cannot be undone.
