# A restart needs its validators' consent

## The problem

When a stolen key stalls the chain, the operators sign a restart: an act that names a partial block and begins an epoch after it. Signing with offline keys takes hours, and the act was valid for ever.

An independent review of commit 7961096 let the stall end meanwhile. The act was taken without a word, and every validator was then beyond its base, on an "abandoned branch". No second restart could be drafted.
At their next start the nodes took their checkpoints for damage and set their data aside, and the empty validators began a new chain. The same 100.00 was spent twice, both times final.
The review also suspected that an unused act could deceive new nodes and clients for ever. That was true: they took it as the proof of an epoch, and then refused the real one with that number.

## Options

We reasoned these through, and built only the last.

| option | why not |
|---|---|
| Roll back to the base | A late signature would then undo hours of final payments, reliably. |
| Check in `kestrel act submit` | Anyone who holds the act can call a node directly, and clients would still believe it. |
| A deadline in the act | No block can date it, and safety must not depend on clocks. |
| A node that is beyond the base refuses | A region that was given up for lost is beyond the base too, and must stop when it returns. It cannot tell the two cases apart. |
| The act names only a floor, and the new committee elects its base | A late restart would be harmless. But every verifier relies on the base being known when an epoch begins, and a thief could choose the branch. |
| Validators sign that they are at the base, and carry on | Whoever gathers the signatures during the stall can keep them, and the fault is back. |
| Validators sign that they are at the base, and stop | Chosen. |

## Why this one

A complete proof says something about the present: the validators that the restart keeps are waiting at the base. So it can work, however late it is delivered, and an act that was not used in time is no proof at all.
Nodes, clients and `verify` all get that from one check in `Network.Follow`.

The price is that an attempt which is interrupted leaves some validators stopped. The command therefore asks everybody first, which shrinks that window to one round trip. And there is always a way on:
if the chain runs, an ordinary act into the restart's epoch frees them, and if it stands still, a second restart can follow.

## Half was not enough

Our first version (70f1fb2) asked for half of the new committee, the number that [rejoining](first-start.md) needs. It passed the old reproductions. A second independent review broke it in three ways, with real processes.
A restart usually *removes* validators, and half of those who are left may be one. So a single laggard, or a validator caught booting from an archive, completed a stale restart and stopped a healthy majority.
The simulator missed it, because its restarts remove only machines that are gone for good.

Now every validator that keeps its key must consent. That costs little, since nearly all had to be up for the chain to resume anyway, and it refuses a restart that could not get going.
An act that keeps just one validator gains nothing from that rule. So a validator also runs for two seconds before it consents, and refuses while it hears a majority beyond the base, and the command refuses if any node that it reaches has moved on.
What is left is the case that the operators' order describes: everybody whom they keep is at the base, and cannot reach the rest.

The same review found these, all mended:

| fault | cure |
|---|---|
| The lost side executed a routine act, and reached the same epoch number as the restart. Neither noticed. | A restart skips seven numbers. An ordinary act may now skip too, to free validators that have stopped. |
| Validators that were added on the undone side were strangers, and were never told. | A caller that names an epoch which a restart has left out gets the proofs, whatever its key. That shows it the validators' addresses. |
| A restart within an epoch's last block lost that block's change of validators, though the act had "taken effect". | The draft repeats it. |
| `--epoch 4095` used up all epochs. | The commands skip at most 100. |

The simulator found one more: a validator that had stopped served no snapshots, so others that needed one never reached the base. It now goes on serving them.

## The act was still a bearer token

A third review (of 741f051) got round that too. A stranger who held the unused act gathered the consents during the stall, and kept them. One validator then lost its disk, and its promise with it, and the chain went on
with its help. The stranger delivered the proof, and the running chain was abandoned. Our way to cancel an act did not reach nodes with new disks either.

Each of our rules had made the consents harder to get, and none touched the cause: whoever had seen the act could act for the operators, for ever. So the act now names a key that is made with the draft, and that key signs both the request
and the finished proof. A proof exists only if the drafter completed it, and the command delivers it at once. Cancelling is deleting a file. The consents still guard against the drafter's own lateness, which was the original fault.

With that, a valid restart is always a real order, so a node may stop on one that it cannot follow. That ends the silent forks between two epochs with one number. The same review led to these:

- The command also wants the consent of a validator whose key is newer than the base. To the proof it looks like a newcomer, but it may have been voting.
- Operators who were appointed while the survivors were down can show their appointment, with `--appointments`.
- An abandoned node answers `kestrel_block`. We had called its folder the only record, and offered no way to read it.
- Idle calls from strangers no longer keep the present validators from calling an old disk.

A fourth review (of ec656a8) attacked what was left, and what we had just added:

| fault | what we did |
|---|---|
| `submit` failed in its last step, when one node had saved the proof and gone down. A second try said "nothing was changed", and the node's return undid the chain. | The command notes that it has sent the proof, and never again calls the restart refused. An act that skips to its epoch now overrules it for good. |
| The check for a rival restart verified every epoch again, under a lock that the consensus loop needs. A stranger's flood halted a change of epoch for 12 s. | It skips the epochs that it has, and strangers' calls cannot queue for it. |
| Ending the oldest stranger's call still shut the real validators out, at a round trip of 40 ms. | The call that is ended is from the host that has most. |
| A dry run could be replayed as a real request. | It is no longer signed. |

Two of its findings are met only by the runbook, and the program does not make them impossible. A proof that has been sent undoes the chain if its holder returns before the operators have overruled it.
And a kept validator with an empty disk can rejoin the removed ones, until its key is replaced. A restart that had to give every kept validator a new key would close the second, and probably part of the first.

Also open: nodes do not call validators that a restart has removed, so two sides with nothing in common meet only through their operators. And there is no way back to an abandoned branch that had changed its validators, whose proofs are forgotten.

## Details that we first got wrong

- **Validators behind the base.** Letting them consent seemed harmless. But one that is catching up on an empty or old disk is behind every base, also a year-old one. They now consent only if they have stopped anyway.
- **Two epochs with one number.** A validator may have voted for the end of its epoch without having counted the votes. If a restart took the next number, there would be two proofs of it. `restart_epoch` now skips it.
- **A checkpoint was not the only "damage".** A node whose undone blocks changed the validators cannot execute them again either, because their committee is forgotten. It now refuses to start, and leaves its folder alone.

`--after-block` is gone. It could name an older block, but no validator can go back to one, so it only ever produced the fault above.
