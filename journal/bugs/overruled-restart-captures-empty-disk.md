# A restart that had been overruled still began when a validator lost its disk

> Area: finality.

**Found by** an independent test of restarts and forks: `epochs/overruled-restart-captures-empty-disk`.

**How it showed.** The holder of an overruled restart taught it to a validator with an empty disk. Both ran it beside the real chain, and nobody halted.

**Cause.** Only the overruling side knew of the operators' choice. In a call, the node with the restart was always the one to send its proofs.

**Fix.** If two validators disagree on the last restart, both send their proofs. A node that is shown an act which overrules its restart stops, as for a rival restart, and passes that restart to nobody.

**Cost.** The calls have a new format. Such a node needs an empty folder, as the runbook already said.

**Test.** `TestTheHolderOfAnOverruledRestartLearnsThatAndPassesItToNobody`.
