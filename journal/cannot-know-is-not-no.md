# "I cannot know" is not "no"

> Area: clients. A refusal of one send has no scope, and a node without history asks before it says `null`.

Two answers said more than the node knew. Both had been filed as limits that no node could mend.

## A refusal, while another copy executes

A cut-off node refused bytes with the scope `send`, and the same bytes became final through another node. A node also forgot its own unanswered send of a transfer after two minutes.
The manual said that the scope covered one call, but a caller who saw a scope had every reason to read "this will not execute".

| option | |
|---|---|
| Give the scope only to a caller who says that this is the first send, and give forwarded sends a last slot | Not built. It needs a parameter that the previous release rejects, a second compact encoding and a new field between peers. A proxy that repeats the call repeats the claim, so the promise would still be false. |
| Give no refusal any mark | Not built. A gateway could not tell a refusal from a lost forward, and the checkers could not hold nodes to their refusals. |
| **Say `refused`, which is about the call, and keep `scope` for a no that binds every copy** | Chosen. A caller who has sent once knows as much as the first option would tell it, and the node claims only what it saw. |

This changes words, not what executes. `dropped` lost its scope for the same reason. Nodes keep the old encoding between themselves, so mixed builds agree.
A client of the previous release takes a refusal for a send in doubt, and sends the same purchase again, as it did before. It no longer tries another node after a stale one has refused an act for good.

## A final transfer that is `null`

A hash does not say how old its transfer is, so to a node that has pruned or loaded a snapshot an old one looks like one that has yet to come. It showed in one of 22,199 answers under faults, and always after pruning.

| option | |
|---|---|
| Always answer with an error | Not built. Wallets poll for pending transfers, and ethers and viem give up at an error. |
| Never prune the index of hashes | Not built. It grows for ever, and does nothing after a snapshot. |
| **Say `null` on evidence, and otherwise wait and then fail** | Chosen. The evidence is an unused nonce, for a transfer that the node is sending, or the word of an upstream or seed. |

The node asks with `kestrel_payment`, which tells `pruned` from `pending` in the previous release too. Its `null` could not be trusted. A question waits 250 ms first, since most pending transfers arrive by then.
A validator has nobody to ask, so one that prunes answers a hash that never comes with error 4444 after 5 s.
