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

A complete proof now says something about the present: half of the new committee is waiting at the base. So it can always work, however late it is delivered, and an act that was not used in time is no proof at all.
Nodes, clients and `verify` all get that from one check in `Network.Follow`.

Half is the number that [rejoining](first-start.md) needs to bring the rest on. A majority would have been easier to explain, but the runbook's own example has only two of four validators left with their disks.

The price is that an attempt which is interrupted leaves some validators stopped. The command therefore asks everybody first, which shrinks that window to one round trip. And there is always a way on:
if the chain runs, any ordinary change of validators frees them, and if it stands still, a second restart can follow.

## Details that we first got wrong

- **Validators behind the base.** Letting them consent seemed harmless. But one that is catching up on an empty or old disk is behind every base, also a year-old one. They now consent only if they have stopped anyway.
- **Two epochs with one number.** A validator may have voted for the end of its epoch without having counted the votes. If a restart took the next number, there would be two proofs of it. `restart_epoch` now skips it.
- **A checkpoint was not the only "damage".** A node whose undone blocks changed the validators cannot execute them again either, because their committee is forgotten. It now refuses to start, and leaves its folder alone.

`--after-block` is gone. It could name an older block, but no validator can go back to one, so it only ever produced the fault above.
