# Checking recovery

> Area: testing. A coarse model and two storms for recovery. The model found a fork: a marker outlived the witnesses of a move.

## The problem

[The cold start](cold-start.md) and [successors](successors.md) replaced rules that had lost final payments. Neither checker could have shown those losses.
The spin model had no markers, moves or orders, and the simulator's record allowed only one locked chain, so it never ran the code for forks.
A throwaway random model of the new rules had found no fork in 12 million runs, against 753 in 1.2 million for the old ones.

## The model

`epochs.pml` already needs up to 14 million states for one restored disk, so there is a second, coarser model. Three things keep it small:

- A log is one bit: whether it holds the latest lock. That removed the bound on rounds, and then the one on faults.
- An image is not stored. Restoring one gives the worst disk of any earlier epoch.
- There is no clock. Each wait notes which markers were already ageing, and expires those when it ends.

Its largest safe setting has 740,000 states, and 17 mistakes each fork.

## The fork that it found

Five validators. Validator 0 moves to a host that 4 never hears, so only 1, 2 and 3 know of the new incarnation. The operators remove 1 and 2.
Within the marker's lifetime 0 returns to its first host, and that disk and validator 4 are a sure majority of three. No order is needed, and only one disk is old.
Staged on the real cores, it locked two blocks at one seq. The model first showed it with growth, where newcomers outnumber the witnesses.
The simulator had missed it because no storm moves a single validator while the members change.

| cure | verdict |
|---|---|
| Freeze the committee after every new incarnation | Any reboot would block a change for 15 minutes. Not built. |
| Pass sightings on with the epoch | A validator can learn an epoch from a node that has none. Not built. |
| Keep the proof until a majority of the old members has answered | It costs the least waiting, but adds a fifth kind of disk. Not built. |
| **A marker proves a disk only among the same members** | Chosen. It is one condition in `EnterEpoch`. |

It has a price. A validator that is stopped across an addition or a removal comes back as if it had rebooted.
One test, in which all three remaining validators had missed a removal or lost their disks, now needs the order.

## The simulator

A twin is a second machine in one seat, with a copy of the disk and the marker. From then on the record allows a second locked chain, and keeps a reference ledger for both, so that either can become the successor.
The successor is a run of its own, with the base's reference ledger as its origin. So every usual check also checks the inheritance. A seed costs about 0.3 processor-seconds.

Twelve planted bugs are found, two after 53 and 209 seeds and the rest within 7. Two first attempts were not found in 500:

- An order that is taken although most disks are lost did no harm while the survivor had every block. The victims now sometimes run ahead first, and the operators try the order for a while.
- Validators that ignore each other's announced locks still halted, since a fork shows in other ways too. The plant is now in the one place that records a fork.

An older plant, a change for which no majority is ready, had stopped showing: an order now mends the halt that it causes. The judge now looks at the acceptance itself.
A storm in which nobody gave orders was tried first, and halted rightly in 36 of 200 seeds.

## The sweep

The first 52,000 fresh seeds, weighted to the storms of recovery, lost no lock. Eight failed in other ways, and the simulator was changed for each:

| seeds | cause |
|---|---|
| 5 | Its own mistakes. It drew from an empty list, and did not lock the base at a validator without a seat, as the driver does. |
| 1 | Its operators repeated a mistaken first start all through the calm. |
| 1 | The calm left a validator dead while two others had lost their proofs to a change of members. That is the price of the cure above. |
| 1 | A restored founder met a second chain, and halted on evidence that the judge took for false. |
