# Changing the validators

> Area: consensus. The validators change without a pause, and an old disk cannot forget what it promised in the next epoch.

**The problem.** The validators were fixed in the genesis. A stolen key could never be replaced, nobody could join or leave, and a new protocol needed everyone to stop.
The goal was to change the set under load with no silence over 600 ms and nothing revoked, and to stay safe when a validator returns with a disk from before the change.
[The documentation](../docs/consensus.md#epochs) describes the result.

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
- Its rule "never vote for a chain that lacks what was locked before you started" failed for the same reason, in one of 12,000 storms (seed 6910 of `storm-changes`, with the protocol of commit 8f82d07). Of four validators, two had entered the new epoch. One of those
  came back with an empty disk, reached only the two who had not, and voted again for the old epoch's last block. It sees exactly what it would see if that block had never been locked and the fourth
  validator were dead, and then the chain needs its vote. So the rule now has one exception: a vote for the last block of an ended epoch, on the locked chain. The rule for answering clients has none.
- The simulator does not run the real transport. The test that follows the runbook was the first to add a validator over it, and sending a datagram to the new number panicked.
- We thought that a node on the losing side of a fork would know so from the restart's proof. If its chain is shorter than the kept one it cannot, and it later halted with
  "the operators must choose a side", although they had. The first test of that case with real validators found it. A conflict with the restarted chain now counts as being abandoned.
- We thought that a validator which shows a lock also has it. It may show one that only the others have synced. In seed 22686 of `storm-changes` (commit 991ad11) those others were lost for good, the operators
  restarted from the survivor's lock, and the survivor, whose disk was slow, then lost power. Nobody had the base, and the chain waited for a second restart. A stale node now syncs its lock before it offers it.
- We compared the operators' histories by their length. Replaced operators could sign a rival history as long as the true one, and order a restart. A review found that; `chain.Succeeds` closes it.
- A validator that was left behind counted peers in a later epoch as having reached its own round, and ran through a round every 4 ms. It now overlooks them.
- Three bugs that we planted were not found in 3,000 storms. Two need a rare coincidence, and now have tests that tell their story: a candidate that lacks the base, and a fence that is kept
  for the next epoch. For the third, witnesses from an earlier epoch, we could construct no failure.
  The model in `model/epochs.pml` confirms that the kept fence forks the chain, once two validators join together.

## Measured

[Performance](performance-before-0.2.md#changing-the-validators) has the runs with forty validators, and the comparison with the code before.

The first runs had 15 validators and the faults of `new-keys.json`, and dropped 1, 8 and 2 payments. We could not say whether the new keys or the killed proposer had done that, because both come in the same second.
So in the later runs we looked up each dropped payment's acceptance, with `kestrel check --dump`. All eight had been accepted by the killed validator in the last 17 ms of its life.
No other lane dropped anything, those with new keys included.

Replacing validators one after another takes about 2.5 s each with 3 million accounts. Changing all keys of seven validators in one act gave a silence of 116 ms.
