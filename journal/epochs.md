# Changing the validators

**The problem.** The validators were fixed in the genesis. A stolen key could never be replaced, nobody could join or leave, and a new protocol needed everyone to stop.
The goal was to change the set under load with no silence over 600 ms and nothing revoked, and to stay safe when a validator returns with a disk from before the change.
[docs/epochs.md](../docs/epochs.md) describes the result.

## The options

| question | chosen | not chosen, and why |
|---|---|---|
| How does Raft change its members? | Each epoch is a new Raft group, which starts from a locked block. | Raft's joint consensus. It takes effect when an entry is appended, not when it is certified, and a client would have to check two majorities for one certificate. |
| Is the validator's state machine made anew? | No. It enters the epoch in place, and keeps its lane, its pool, its clock and what it knows of its peers. | A fresh one is simpler, but starts as after a crash. Counting its steps (find witnesses, open two rounds, hold an election) gave over 600 ms between five regions. That was an estimate: it was not built. |
| How does a signature name its epoch? | By the top 12 bits of the term. No format changed, and every rule that compares terms still holds. | A new field in headers, votes and sub-blocks, in three implementations. The price of the choice is a limit of 4,095 changes. |
| How is a change proved to a client? | By the act's ordinary receipt proof, with the operators' signatures. | The certificate alone, with which a bare majority of online keys could choose their own successors. |
| Does the act list the whole set? | No, only the edits, which a signer can read. | Forty keys, among which nobody would notice one that was swapped. |
| Are validators' numbers used again? | Yes. Marks carry the epoch, so a new owner's are always higher. | Never reusing them would allow only 128 validators in the chain's whole life. |
| How does a new validator get the chain? | The members call its address with the proofs, and it then catches up like one with an empty disk. | Following as a read node first. That would shorten the time in which it counts as absent, but a read node's folder lacks the signed payments. |

## What was hard

**An old disk across the boundary.** Carrying a validator's "rejoined" into the next epoch is what avoids the pause, and done simply it is unsafe: the validator may rejoin in the
old epoch after an earlier run of it has spoken in the new one. We found that by reasoning, before any code. The rule that closes it is in `finishRejoining`.
The simulator has a fault that aims at it: only the successor hears the last votes, and then loses its disk. Without the rule, seed 23 of `storm-changes` failed.

**Retired keys could halt the chain for ever.** Any two conflicting certificates halt a node. Once a majority of some past committee's keys leak, anyone can make those.
So only evidence from the latest epoch counts. The price is that if one side of a true fork changes its validators, only the other side stops.

**Payments in flight.** A lane signs with its old key until it hears of the change. Refusing those sub-blocks would drop accepted payments at every change of key, so they count for four more slots.

## Wrong guesses

- The simulator's rule "never speak in a round that an earlier run has reached" failed at once, in 6 of the first 49 storms. The validators were right: one with an old disk
  helps to lock the old epoch's last block after it has spoken in the new epoch. The rule is now kept for each epoch, as Raft's promises are.
- A validator that was left behind counted peers in a later epoch as having reached its own round, and ran through a round every 4 ms. It now overlooks them.
- Three bugs that we planted were not found in 3,000 storms. Two need a rare coincidence, and now have tests that tell their story: a candidate that lacks the base, and a fence that is kept
  for the next epoch. For the third, witnesses from an earlier epoch, we could construct no failure.
