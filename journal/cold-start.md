# A cold start takes an order

> Area: consensus. Disks that cannot prove themselves go on only if all answer and an operator names the epoch. That replaced the permission, the record and `disk trust`.

## The problem

Validators that could not prove their disks resumed by themselves once nearly all answered. Three scripts on real processes each made the same money final at two shops, with only a minority of old disks and no operator's order:

- Four validators add a fifth while one is cut off, and two hosts are restored from images.
- Three founders of seven are restored from images.
- Two of three founders move at once, the network grows to five, and their first hosts start again.

Disks that have all forgotten a later epoch look like sound ones after a reboot. We had tried to tell them apart with a permission, a stamp, a record, offers from read nodes and a hand-back of blocks.
An image brings all those files back. They lay in the driver, where the simulator did not run them, and `disk trust` asked operators what they cannot know.

## The options

A random model had 3 to 6 founders, cuts, reboots, images, wipes, moves and growth. It took rejoining as one step.

| rules | forks in 1.2 million runs |
|---|---|
| the old ones, with a fixed committee | 0 |
| the old ones, with growth | 753 |
| all must answer, and no order | 23 |
| an order, and the committee may change at once | 3 |
| an order, and markers never expire | 26 |
| an order, and no incarnations | 266 |
| half take back an empty disk, while restarts can be forced | 153 |
| **an order, markers that expire, and a freeze for as long** | **0 in 12 million** |

We chose the last. [Consensus](../docs/consensus.md#a-cold-start) has the rules.

## Attacks on the freeze

We first looked for a way to do without it. Hosts that a majority has left hold and hear exactly what they would after a crash of every process with one validator dead, and that must need no order. So the new side has to wait.
Waiting before the cold start would add 15 minutes to each power cut. Waiting only if a folder was copied is a guess, since a cloned volume looks like a reboot.

The model took the freeze as given. As a refusal in the lanes, for 15 minutes of a process's life, it fails in four ways:

| attack | found | cure |
|---|---|---|
| A first host is started for a moment, alone, at minute 14. That renews its marker. | on paper | A process on a proven disk does not renew the marker until it has rejoined. |
| Processes restart or lose their disks, and forget the freeze. | on paper | All must hold the order before any goes on. The time that is left is saved with the log, and told to those who rejoin. No wall clock has a say. |
| A log already holds the act when the power fails. | on paper | That cold start waits until the markers have expired. |
| A lane accepts the act in the second before the order, and the first block afterwards takes it. | by the simulator, in 4 of the first 60 seeds of `storm-moved-majority` | Proposers leave it out. |

## Smaller choices

- **The order is a hash of the epoch and all boot numbers.** So it cannot outlive a process, and is checked only once.
- **An order may name the next epoch if the longest log holds its base.** Locks are not synced, so operators can have seen an epoch begin that no disk has entered.
  Otherwise they would learn to try the earlier number. The risk is a whole old committee on images, of which the longest holds a base that a failover replaced.
- **A newcomer that has been running since before its epoch counts as proven.** Otherwise one crash just after doubling the committee would need an order. A lost disk of an earlier member cannot count so, since its last host may have a marker.
- **A validator that has waited may consent to a restart without holding its base.** After a power cut the logs differ, and no election can even them out.
- **A restart's draft names the last epoch too.** We first let it stand for the order without that. Drafted at images of an outgrown committee, it carried their epoch on, on real processes.
- **The freeze is saved only in version 3,** so that the previous release can open the folder until then. Its markers last 15 s.

## How long it takes

Three runs of `kestrel bench --regions --scenario scenarios/power-cut.json` at b39217c8, on a quiet 32-core AMD EPYC. Times are in ms from the start of the last process, and so include loading the ledger.

| seed | 21 killed for 60 s: final | all vote | 40 rebooted: final | all vote | dropped | refused as overload | violations |
|---|---|---|---|---|---|---|---|
| 2240789459 | 1,264 | 1,634 | 2,600 | 3,113 | 487 | 72,470 | 0 |
| 621492047 | 1,485 | 1,573 | 2,463 | 2,520 | 1,409 | 64,335 | 0 |
| 3271083192 | 1,310 | 1,589 | 2,296 | 2,593 | 622 | 65,059 | 0 |

The host withheld 25, 3 and 6 s of processor time. Drops and refusals are of about 600,000 sends in each run, and we did not trace when they fell.
The 21 got no order: the lab's operator attends only after a reboot, a lost disk or a stop of over 7.5 minutes.
Unsynced writes survive this reboot, and the read nodes stayed up. Cold disks on separate hosts have not been timed.

## What it costs

After most hosts reboot, the chain waits for all validators, where all but one of an even number used to do. A host that is gone must be replaced by an empty one.
If a majority are empty, the chain must end, even if the rest hold everything.
