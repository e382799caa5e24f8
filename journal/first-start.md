# A first start is not a lost disk

> Area: consensus. A chain begins only on an operator's permission, and empty disks never add up to a quorum.

## The problem

A validator that starts asks the others what it may have forgotten ([forgetful-disks](forgetful-disks.md)). That rule had one exception: if everybody answered, it went on whatever the disks held.
We had written the exception down as a convenience, "which is also how a new network starts". It was sound while the validators never changed.

An independent review of commit 7961096 grew a network from one validator to five, and emptied two disks. The one founder knew only the genesis, in which it was everybody. It began a second chain,
called itself rejoined, heard of the real epoch, and served there as a witness for the other empty validator. A final payment was undone in four runs of four, with three of five disks intact.
Neither the simulator nor the model had seen it, because their networks never outgrew their founders.

So there were two faults: empty disks could begin a chain, and a standing that was earned in one epoch was believed in another.

## Who may begin a chain

| option | verdict |
|---|---|
| Do not carry "rejoined" into an epoch whose base is missing (the review's trial, seven lines) | It protects the real chain, but the founders still run a chain of their own, and tell shops that spent money is there. |
| A flag such as `--first-start` | It would stay in the unit's configuration, and be there when the disk is lost. |
| A permission on the disk, used up by the start | Chosen. It is lost with the disk, which is just what is needed. TigerBeetle's `format` and CockroachDB's `init` do the same. |

The permission had to be usable at different moments by different founders, with crashes in between. So a founder that has used it still counts as having one, until any log has an entry.

## The exception had to go altogether

With permissions we could have kept the exception for "everybody answers, and somebody has data". That still forks: of three founders, one has been cut off since epoch 0 with its disk intact, and two are emptied.
All three answer, and carry on epoch 0. So when everybody answers, more than a minority must now have data. No number of empty disks makes a witness.

That has two costs, and we looked for a way around each.

- **A majority of lost disks now waits for an operator.** Before, the chain went on by itself and silently lost its last blocks. We think that the wait is better, and `kestrel disk trust` gives the old behaviour.
- **A newcomer counts as an empty disk.** So an act may at most double the validators, and several newcomers plus a few lost disks can add up to a majority. In the simulator's first 640 runs, ten ended in a wait:
  some for this reason, and some because a founder was wiped before the first block. We tried on paper to excuse newcomers while their epoch has no entry yet. But a validator that was cut off in the epoch's first moments
  sees exactly that, months later, when the others have lost their disks. Every variant that closed this needed a second round of synced acknowledgements. Adding one validator at a time never has the problem.

The simulator now plays the operator in those two cases, but only when its own books show the case and the validator says so.

## What may be carried into an epoch

Making every validator rejoin in every epoch would be simplest, and would pause the chain for most of a second at each change. Distrusting only those that lack the base fails too:
two validators that lag for a moment would stop counting, and a majority that never crashed would halt.

We kept two rules. A validator takes no part until it has locked the base, which one on another chain never can. And it keeps its standing only if it has itself counted the votes for a partial block that was proposed after its start.
Together they show that the epoch began within its memory, without trusting any witness.

## Wrong guesses

The model checker found two mistakes in our first version, within minutes of being taught the first start.

- We let a validator keep its standing if it *held* the base. But anybody can be sent the base as history.
- We made a used permission a *proven* disk, as there was nothing to forget. But a founder can vote for the first block, lose its disk and be prepared again, before any other shows that entry. It is now merely unproven.

A second review then showed that a lone founder on a backup did not even need to be cut off. It was its own witness within 5 ms, and the others call once a second; it finalized a double spend in 6 of about 300 starts.
Committees of up to three now wait two seconds for that call. We left larger ones alone, where it takes that many bad disks at once, and where the wait would slow every recovery from a loss of power.

## What remains

- If operators prepare all founders again while those are cut off, they begin a second chain. Nothing can tell them that it is not the first.
- Backups from an earlier epoch can carry that epoch on, if they and empty disks make up half of its committee. A validator cannot tell a backup from its own disk after a power cut, and must resume after that.

In both cases the real chain is safe, which `TestFoundersThatForgetUndoNothing` checks. Removing any one of the rules above makes a test fail.

The same review showed that the cure for a first start with wrong clocks, emptying every folder, left the discarded blocks as evidence of a fork. Emptied folders now begin nothing, and the runbook says to make a new genesis under another name.

## Votes from a second chain

In seed 325735, at commit 4042185, both founders were wrongly prepared again. One voted for three partial blocks of their second chain, locked none, and then joined the real chain in epoch 5.
A status always carried its sender's latest vote, so this one went on repeating a vote of epoch 0. The simulator excuses the second chain only until the founder has rejoined the real one, and then objected. Seed 343406 was alike.

It did no harm in that run. A validator ignores votes from any epoch but its own, and one that is still in epoch 0 could as well have got the same vote late.
But there it can only help the second chain to a lock, or count as evidence against its sender. And nobody needs it: a validator sends its last votes just before it leaves an epoch, and whoever misses them asks for the epoch's proof.
So statuses now carry only votes of the present epoch, which `TestStatusesRepeatNoVoteOfAnEarlierEpoch` checks. The simulator's rule is unchanged.
