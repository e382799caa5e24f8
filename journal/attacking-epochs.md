# Attacking the proofs of epochs

> Area: testing. What a stranger could do with the unsigned parts of an epoch's proof, and who is in office after a restart.

**The problem.** Anyone may hand a node or a client the proof of an epoch, and a restart needs no validator's signature. An independent review read that path
with one question: which bytes of a proof has nobody signed, and what can a stranger do by changing them? Each finding has a test that failed before its fix.

| finding | what it allowed | the fix |
|---|---|---|
| The succession of operators in a proof was not covered by the act. Most operators outlast a change of their list, so the same signatures satisfy an earlier or a later list. | A stranger could put a later succession into an early proof, after which the victim refused the genuine proofs that followed. Or strip it, which left the victim open to the former operators. | The act names the hash of its succession. |
| The lane, expiry, index and path of a restart's proof mean nothing, and were not checked. | A stranger could relay a genuine restart with a lane of 200. The node stored it, and could not read its own disk at the next start. | They must be zero. |
| A succession is checked by its signatures, so an `operators` act counted even if it was signed and never submitted. | Its keys could restart the chain, at any later time. | A node refuses once its own chain has passed that act's deadline. A client cannot tell, and [the threat model](../docs/threat-model.md#operators-and-issuers) says so. |
| `kestrel_restart` took its proofs as JSON, in which three bytes stand for a whole header. | A request of 1 MB made a node allocate 550 MB. | It takes their bytes. |
| The client sent a restart with every proof since the genesis. | After enough epochs no restart would fit a request. | It sends the last, and more only to a node that lacks them. |
| A node offered the succession of its state, which a restart may have shortened. | No second restart could be drafted. | It offers that of the latest proof, if that is longer. |
| After a restart from before a change of operators, the former ones were in office again. | If they appointed anyone else, even by mistake, the state and the restart's proof disagreed for ever. No change of validators and no restart could satisfy both. | See below. |

## A restart that undoes its own signers' appointment

This was the third finding in one mechanism, so we changed the design. The first design let the restart undo the appointment like anything else, and declined changes of
validators until the former operators had signed it again. But the runbook tells them to destroy their keys.

| option | verdict |
|---|---|
| Also make any other `operators` act void, and lift the deadline of the undone one | Two more special cases, and the former operators could still issue money meanwhile. |
| Forbid a restart from before the appointment | After a fork, the side to keep may be the one without it. |
| **The epoch's first partial block copies the restart's succession into the state** | Chosen. It replaces the special case, and needs nothing of the operators. |

The state root covers the succession's bytes, so every node must copy the same ones. The hash in the act therefore covers whole acts, where our first version covered only their lists of keys.

## A second review, by someone else

| finding | the fix |
|---|---|
| One retired key could prove 'provisional' for a purchase made days later, and a retired majority 'final'. A header only needed a seq inside the old epoch. | A retired key's signature alone proves nothing. A header may not be dated after its epoch's end, and a purchase must fit its header's slot. Genuine provisional proofs by that key stop verifying too; locked and final ones do not. |
| That fix left a way round: an anchor's headers were linked by hash alone, so a retired majority could certify a header of today through a made-up child with seq 1. | Each header's seq must be one above its parent's. |
| A restart from before a removal gave the removed key its seat back, while the signers read that every other validator "stays as it is". That was the default draft if the new epoch had locked nothing. | The draft repeats the later changes, and the text says what happens to the rest. We did not make nodes carry the changes over themselves, as they do the operators: after a fork, two nodes know different ones. |
