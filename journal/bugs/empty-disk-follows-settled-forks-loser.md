# After a fork was settled, an emptied validator followed the losing side for good

> Area: finality.

**Found by** reading the code, and shown by an independent test of the epochs: `epochs/empty-disk-follows-settled-forks-loser`.

**How it showed.** A validator with the setting got a new disk while somebody ran the losing folder for four seconds. It took that side's epoch, and stayed there when it was started again.

**Cause.** The setting is only a seq. Below it both sides have true certificates and true epochs, and a node that has locked nothing has no chain to compare them with.

**Fix.** It cannot refuse them: just after the settlement, the chosen side looks exactly the same. But only the chosen side goes beyond the settled seq. So a validator whose folder was empty when it got the setting, and
holds nothing later than that, asks its peers for their side. If it is shown a lock beyond that seq on another chain, it stops, and its next start sets the data aside. A folder that was not empty is still never given up by itself.
Until it votes, a validator also keeps those epochs out of its record.

A read node with the setting does the same when a neighbour proves such a lock in an epoch that it knows. [A later fix](known-read-node-follows-settled-loser.md) covers the other read nodes.
A proof that is checked by itself cannot be fixed: `epochs/known-proof-from-a-settled-loser`. The settlement is not on the chain, so the verifier holds the same bytes whichever side was chosen. A forced restart puts the choice on the chain.

**Cost.** Two more bytes in the settlement's row, and one start of the process. A majority of a past committee's keys can make such a validator start again, until it has caught up.

**Test.** `TestOnlyAnEmptiedNodeGivesUpTheLosingSideOfASettledFork` in `internal/node/epochsync`, and `TestAnEmptiedReadNodeGivesUpTheLosingSideOnceTheOtherHasPassedTheSettledSeq` in `internal/state/replica`.
