# Real upgrades, and one table of versions

> Area: releases. Testing an upgrade with the previous release's own programs.

The runbook's test rehearsed an upgrade with two builds of one source, which differed in a constant. It could not notice a message that an old peer rejects, a row that an
old build cannot read, or a setting that had gone. A trial of a sketched version 3 had shown the first of those: without a gate, the first upgraded validator never rejoined.

## The test

`scripts/test upgrade` builds 248c536e from the repository's history. That build makes the genesis, the folders and the index's database, and its `load` plays the wallets and tills
through the whole upgrade. Today's checker judges the record. In the first run that passed, 15,000 purchases had none dropped or unanswered, and the p99 of 'paid' was 162 ms.

The first draft had a load for each phase, with sales from the command line between them. The checker rightly called those payments that nobody had sent. So there is one load, and the sales follow it.
A clone without that commit skips the step, and says so.

## Where a genesis names its version

New chains began in version 1, with its known flaw, and had to switch at once. The genesis should name the version, and the chain id must cover it.

| option | a wallet of 0.1.0 on a new chain |
|---|---|
| Append the version to the bytes of the chain id. | It derives another id, and cannot pay. |
| Put it under `accounts_hash`, which clients take as given. | It works. |

We chose the second. Its price is a second hash in the genesis, and that a lying node can leave both new fields out. A client then takes epoch 0 for version 1.
Every later epoch names its version in an act that the operators sign. A successor's parent must not be removable in that way, so it is in the id itself.

`chain.Rules` has a row for each version. `OldestClient` separates what a client must understand from what a node must. Version 3 at first locked out no client of version 2, which [was a mistake](refusing-old-programs.md).
