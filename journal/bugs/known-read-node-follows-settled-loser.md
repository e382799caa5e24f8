# A new read node stayed on the losing side of a settled fork

> Area: finality.

**Found by** an independent test of [an earlier fix](empty-disk-follows-settled-forks-loser.md): `epochs/known-read-node-follows-settled-loser`. `epochs/read-node-follows-settled-loser-of-another-epoch` shows it with the setting.

**How it showed.** Somebody ran the losing folder, and a new read node reached that first. It stayed stale until it was emptied.

**Cause.** Only the setting told it that a side could be given up. And it could verify the chosen side only in epochs that it knew: other proofs made the sender a liar.

**Fix.** The chain itself shows the settlement, because validators halt on any other fork. A read node that has locked nothing since its folder was made asks its neighbours and seeds for their sides, with their epochs.
If another side keeps locking for 10 s, and nobody shows that its own does, it stops, and its next start sets the data aside. It has never called that data current, and the validators have had those 10 s to halt on its evidence.

**Cost.** One start of the process, and a request to each neighbour every 2 s while such a node stands still. Older builds refuse that request, so the relay's version stays.
A neighbour with a majority of a past committee's keys can make such a node start again, if it stands still for 12 s and no other neighbour answers.

**Test.** `TestANewReadNodeGivesUpItsSideOnceOnlyAnotherRuns` in `internal/state/replica`, and `TestANewReadNodeLearnsFromASeedThatItIsOnTheLosingSide` in `internal/node/relay`.
