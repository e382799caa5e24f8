# A fork halted nobody if both sides had changed their validators

> Area: finality.

**Found by** reading the code, and shown on real processes by an independent test of the epochs: `epochs/fork-unnoticed-if-both-sides-change`.

**How it showed.** Two sides each ended epoch 0 with a change of their own. Their validators called each other, and neither logged anything. After a first fix they reported the fork, and both chains ran on.

**Cause.** Nodes with equal epoch numbers exchanged no proofs, and proofs of another branch were merely refused. The two bases are certified by a retired committee, whose evidence halts nobody.

**Fix.** A call's greeting names the base of the latest epoch. If that is not one of the other's, both send their *side*: all their proofs, and their latest lock. A base that contradicts the locked chain is kept and reported as a fork.
It also halts the validator if the other side's lock has a vote by a key that this side has not retired, since discarded keys cannot forge that. A validator that has halted passes that side on to its peers.

One case only reports. In one history the other side runs, and all its voters are keys that this side has removed or replaced. In another a thief has those discarded keys, and an act that the operators signed and never submitted.
This side receives the same bytes in both, and in the second it must not halt, or the thief could stop the chain at will.
The other side then halts: see [a later fix](known-sides-that-removed-each-other.md).

**Cost.** The calls between validators have a new format. One present key, with a majority of a past committee's, can halt the chain. A present key could stall it before.

**Test.** `TestAForkHaltsBothSidesThoughBothHaveChangedTheirValidators` and `TestASideThatOnlyRetiredKeysHaveSignedIsNotedAndHaltsNobody` in `internal/node/epochsync`.
