# Simulating growth, first starts and restarts

> Area: testing. Why neither checker saw founders outgrown or restarts come late, and what they find now.

An independent review undid a final payment with lost disks on a minority, and killed a chain with a restart that was submitted late. 100,000 seeds of
the [simulator](simulator.md) and the [model checker](../model/README.md) had passed. Neither could have failed:

- A simulated network began with nearly all its validators, and lost disks were kept to a minority of the *smallest* committee that it had ever had. That was stricter than the promise, which speaks of the present one.
- The model began with a running chain, and had no empty disks.
- The simulator's only restart named the latest lock, took effect at once, and killed every survivor so that nothing could follow its base.

Each was a simplification that made the checker easier to write, and each removed exactly the case that was broken.

## What the simulator does now

[The documentation](../internal/lab/sim/README.md#weathers) lists the three new kinds of run. Each gets about one seed in nineteen.

**The limit on lost disks is now the promise's.** Fewer than a majority of the present committee may have old or empty disks. A past committee may lose all of its disks, if they come back empty.
If one comes back old, that committee is held to the old limit. I first thought that only old disks on a majority were outside the promise. But take three founders of a larger network:
one has a backup, one an empty disk, and the third has been cut off since epoch 0. They look exactly like a network of three that has lost one disk, and that must go on.

**The record can now hold locks that are not in the chain.** There are two kinds. Founders who are all prepared again may run a second chain from the genesis, which nothing can prevent.
And a restart undoes whatever was locked after its base. Clients are kept away from a node that has locked either kind. It must have no say in the real chain's epochs,
and must start again without taking its folder for damaged. Then its operator empties it. Every other node is judged as before.

**The operators follow the runbook.** If any validator has stopped for a restart that did not take effect, they draft another, until one does. If nobody consented they do nothing, and the chain must go on by itself.
If all validators are up and no more than a minority have ever rejoined on their disks, they vouch for the disks that were never lost. That is a cost of the new rule that empty disks never add up to anything,
because a newcomer's disk looks like a lost one. It takes as little as a change from four validators to seven, and two lost disks before two of the newcomers have rejoined.
At first most growth runs ended in that wait, and so tested little else. Now 85% of them lose disks only while the chain can go on by itself.

## The old code fails

These are runs of commit 7961096 with the new simulator. That code has no permissions and no consents, so preparing a disk did nothing, and a restart took effect once a majority had been handed it.

| kind of run | seeds that fail | how |
|---|---|---|
| `storm-growth` | 190 of 300 | Founders with empty disks sign or vote again in epoch 0, or take part in the real epoch from another chain. Six take their data for damaged. |
| `storm-restarts` | 90 of 300 | In 80 a majority ends up on an abandoned branch, and in 9 a node takes its data for damaged. |
| `storm-first-start` | 0 of 300 | The old rule was sound until the network grew. |
| the default mix | 60 of 1,000 | |

Another 18 restart seeds failed on a check that also fired when the simulator signed the same act twice, so I do not count them.
`plant_test.go` puts four of the old faults back. A fifth plant, a consent that does not stop its validator, was found at seed 8, and is left out to keep the tests short.

## What the checks found in the fixes

The model forked twice under the first version of the new rules. Both forks need operators to prepare a founder again, and the simulator had found neither in 1,600 seeds.

1. **Holding the base carried "rejoined" into the next epoch.** But a founder on a second chain can be sent the real history, by another founder, before it hears of the epoch. Now only a lock that it has seen form does.
2. **A used permission made a disk proven.** But the first leader may lose its disk while no status shows its entries yet, and be prepared again. Its old vote still counts. Now that disk is unproven.

The simulator found a wait that nobody could end, in 2 of 2,000 first starts. The first entry voided the permissions that had not been used yet, other disks were lost, and `kestrel disk trust`
refused because nothing was locked. It now refuses only where there is no sign of a chain. `first_start_test.go` has a test for each of the three.

Some failures were the simulator's own. It lacked the calls in which a validator that has stopped learns of an epoch or hands over its history, and it let a founder with a new disk join a second chain without knowing that it had.

## Sweeps

Four of the first 8,000 seeds of `storm-restarts` failed in one way: the only validator that held the base had consented, and then served no snapshots to those that were far behind. It now does.

The first sweep of 100,000 default seeds (c55324d) found two more things:

- **A wrong answer, older than these changes** (seed 81584). A node without the old blocks called a final Ethereum transfer dropped. It assumes that a lane takes a settled transfer again for ten slots at most.
  The lane went by what was still in memory, which after a halt is longer. It now goes by slots.
- **A fault of the simulator's operators** (seed 25180), who destroyed a removed validator's disk before the only other one knew of the new epoch. An independent review confirmed that the runbook forbids this.

At f4cdc57, 8,000 seeds each of `storm-growth`, `storm-restarts` and `storm-first-start` pass. Of 100,000 default seeds, none loses a payment or gives a wrong answer, but 28 fail:

| failure | seeds | for example |
|---|---|---|
| A [loaded run](simulated-load.md) carries under four fifths of its capacity. | 14 | 12533 |
| A loaded run refuses within capacity. | 10 | 2144 |
| A validator takes over from a healthy proposer. | 2 | 34295 |
| A verdict takes 1.512 s. | 1 | 91936 |
| Founders were prepared again, and a removed one kept feeding their second chain to those that had been emptied. The real chain took over 12 s to resume. | 1 | 39208 |

Only the last was traced. The sweep takes about five core-hours.

## 25,000 more seeds

At 6bfce03, 25,000 new seeds lost nothing, but ten failed:

| failure | seeds | cause |
|---|---|---|
| A loaded run carries too little. | 5 | Not traced. |
| A loaded run refuses needlessly. | 1 | Not traced. |
| The simulator itself panics (200539 and 218312). | 2 | A sole validator's new key was late, so no machine had a seat, and a restart's draft chose whom to remove from an empty list. |
| A current validator has no verdict after 3.3 s (210147). | 1 | [A cold start set chain time back](chain-time.md#a-cold-start-must-not-go-back-before-an-acceptance). |
| The network does not recover, and `disk trust` does not help (205434). | 1 | The simulator's operators used the wrong command. |

**A wrong guess.** The last one ends with "epoch 1 has locked nothing". So we took it for a halt after a change of validators, and blamed a fault that [a review had found](restart-consent.md#a-consent-must-answer-this-request): a linked peer in an older epoch was not listed as absent.
That fault was real, and is mended, but this seed never left epoch 0. Its change was only drafted, because the chain had never begun.

Three of seven founders lost their disks during the first start. One was the first proposer, whose proposals had reached nobody, and a fourth founder had not yet used its permission. So only three disks counted, and no validator knew of any block.
All seven said so, and asked for `disk init` on the empty ones. The simulated operators looked at the simulator's own record, saw a proposal there, and vouched for disks instead. A validator refuses that while it knows of no chain, because it could begin a second one.
The operators now do what the validators ask, and only if nothing was ever locked. The runbook said never to prepare a disk again, and now names this case.

We considered letting the fourth founder use its permission because the others had used theirs. But one founder that was cut off just after using its own could then begin a second chain with one that was wrongly prepared again. Today that takes all of them.

After these mends, 13,500 new seeds from 300001 on all passed: 5,000 of `storm`, 3,000 of `storm-first-start`, 2,000 of `storm-changes`, 1,500 of `storm-restarts`, and 1,000 each of `storm-checked-changes` and `storm-growth`.

## Two more sweeps of 100,000

A sweep that we stopped after 72,500 seeds (4042185) found two faults in that day's own mends: [a cold start that put chain time ahead](chain-time.md), and [a vote of an earlier epoch that was repeated](first-start.md). Both were mended before these two, which had new seeds.

| | seeds from 400001, at 53da8c9 | from 500001, at 18b5a72 |
|---|---|---|
| a lost lock, or a wrong answer to a client | 0 | 0 |
| any other failure of safety | 0 | 1 |
| no recovery within 12 s | 6 | 1 |
| too little carried under overload | 13 | 15 |
| a drop under load | 4 | 4 |
| other misses under load | 5 | 3 |

The misses under load were not traced. The others were:

| seed | cause | now |
|---|---|---|
| 452563 | History arrived out of order, and the fetcher threw away the window's last answer. It then waited out a timeout of 8 s. | Mended. An answer that is really lost still waits for that timeout. |
| 453850, 409348 | The simulator's operators did not draft a second restart, or vouch for disks, where the runbook says to. | Mended, and confirmed by an independent review. |
| 420017 | The judge counted on two validators that had to rejoin in a new epoch, and so killed two others that were needed. | Still fails. Our excuse for it hid a planted bug, so we took it back. The judge should excuse that only for a validator that has counted no votes since it rejoined, and fail any other. |
| 487725 | It recovered after about 12.25 s, of which 3.8 were the wait after a cold start, and 3.6 the operators' slowness. | Still fails. |
| 498739 | All founders were wrongly prepared again. The operators empty them one at a time, so each fetches the second chain from the next. The runbook says to empty them together. | Still fails. |
| 594352 | A founder was wrongly prepared again, and found the real chain only after 11 s. It fails at 6bfce03 too. | Not traced further. |
| 558940 | All founders were wrongly prepared again, and began a second chain. One of them then lost that disk too, and reported a fork. The judge says that nobody lied. | From the transcript the fork is real, since one founder still ran the second chain. We have not confirmed which certificates it held. |

## 100,000 seeds after the fixes of bugs

At a84f35a3, seeds 1 to 100,000 lost nothing and gave no wrong answer. 33 failed, and none of those was traced:

| failure | seeds | for example |
|---|---|---|
| A loaded run refuses needlessly, mostly in a hot lane. | 24 | 2144 |
| A loaded run carries too little. | 3 | 9189 |
| A validator takes over from a healthy proposer. | 2 | 34295 |
| A verdict takes up to 1.56 s, once with a needless failover and revocation. | 2 | 49510 |
| No block is final 12 s after the last fault. | 2 | 96087 |

## Left out

- A restart that is submitted while an ordinary change is under way, one that undoes a change, and one after a fork. Tests of `consensus` and `replica` cover those.
- A disk that is lost between a consent and the restart's first lock.
- Wrong clocks in growth runs. A second chain would take its time from them.
- The client's side of a restart. The simulator asks for consents without the dry run, as an impatient or hostile holder of the act could.
