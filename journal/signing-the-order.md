# Signing the order to resume

> Area: consensus. A cold start needs the word of something that outlives the hosts: the operators' keys, or for a first start a memory that is older than the chain.

## The problem

Without anchors, or with ones that were made anew, one person's mistake [began a second chain](bugs/wrong-epoch-begins-a-second-chain.md), by a wrong `--epoch` on restored hosts or by [`--first` on rebuilt ones](bugs/first-start-never-expires.md).

The validators alone cannot cure the first. Let a chain lose power in epoch 0. Or let it go on to epoch 1, and then restore its founders' images of that same moment behind a cut.
Disks, records and messages are the same, so a rule that reads only those obeys in both, or ends a chain at any power cut. The second history differs only in what others remember.

| option | outcome |
|---|---|
| Take no lower epoch after one has been refused | Not built. It stops guessing, and not a first number that is wrong. |
| `resume` reads notes that `act submit` leaves for its user | Not built. They are on one host, which may be the restored one. It would pass a test on one machine, and little else. |
| Ask for signatures only if the hosts have lost their records | Not built. It misses whole images, as [an earlier rule](bugs/wrong-epoch-begins-a-second-chain.md) did. |
| Sign every first start too | Not built. An unsigned start can be made safe, and then needs no ceremony. |
| **Over two thirds of the operators sign each cold start, and each key checks it against what it has signed** | Chosen. |

## Decisions

- **The operators that the disks know must sign.** The first change of validators or operators after those disks was signed by over two thirds of the same keys, so the two sets share over a third. Any one of those refuses.
- **The order names the waiting processes.** Otherwise last year's order would resume last year's images. A deadline would have trusted the clocks of restored hosts.
- **A key forgets nothing.** A change that was signed and never took effect looks like one that did, so each signer must name it with `--never-took-effect`. To delete its note would lose the guard if the change is still in a log, and takes effect after the start.
- **A key that has signed the chain's end refuses too,** since images from before the end would run beside the successor.
- **It is an act,** so that signing, combining and HSMs need nothing new. A payment that wraps one stays malformed, as it is to earlier builds.
- **A first start needs one founder's memory from before the chain.** All founders must take that order, so one that never did shows that nothing has run. That is an anchor that was made with its key, or for a successor an anchor or records that have voted on its parent.
  A key without an anchor gets a hidden file as it is made, which lists its chains. A note that is written at the first vote would not do: rebuilding loses it, and its absence would then pass for "never".
- **The operators can stand in for that memory,** because a successor cannot be given a new genesis.

## What failed

An independent test broke three parts of the first version.

- **We believed any founder's file that could be written now.** One that had been read-only while the chain ran was still empty, and began a second chain. Now only the first founder's counts, and that validator neither starts nor votes while it could not note a vote there.
  A run under an earlier release, or on a copy of the key in another folder, still leaves the file empty. Only to drop the file would cure that, and then every trial without anchors would need the operators.
- **A key ignored the `--at-least` of its own earlier order,** which we had left out so that 0 would always do. And a first start passed a key that had signed lesser acts. It now checks both.
- **Notes lay beside a symbolic link to the key,** which forgot them under its own name. Links are now followed, for the birth file too.

## Cost

A cold start waits for over two thirds of the operators, and for them again if a validator restarts meanwhile. If a third of their keys are lost, there is none. A majority with anchors needs no order, and the documented first start is unchanged.
`key new` without `--anchor` leaves an empty hidden file beside every Ed25519 key. No message between nodes has changed.

## What no program can tell

In each pair, all that the validators and the keys hold is the same, and the first history must go on.

| must go on | undoes payments |
|---|---|
| All hosts lose power at partial block 100. | They reach 200 in the same epoch, and all go back to images of 100. Nobody has signed anything since, and no read node is in reach. Only each signer's check of `--at-least` stands in the way. |
| Founders without anchors are installed, and begun. | They are imaged before that, run, and go back to those images. |
| Founders have lost the anchors of unused keys, and the operators sign the first start. | They were rebuilt before the genesis's last day, no act has been signed on the chain, and over two thirds of the operators sign that it never ran. |

A change that an earlier release signed has left no note, until it is signed again. Nor has a key that was copied without its notes. `--epoch` is then the only guard, as before.

## Tests

`TestImagesOfAnEarlierEpochAreNotResumedByAWrongNumberOrAnOldOrder` and `TestOnlyAMemoryOlderThanTheChainBeginsItWithoutTheOperators` in `internal/node/validator`, `TestNoBirthFileIsBelievedThatMayHaveMissedAVote` there, `TestAKeySignsNoOrderToResumeFromBeforeWhatItHasSigned` in `internal/cli`, and `TestRunbook`.
`TestKnownIssueOperatorsCanResumeImagesOfThePresentEpoch` shows the first pair.
