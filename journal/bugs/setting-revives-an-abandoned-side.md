# `forks-settled-through` made abandoned validators run their chain again

> Area: finality.

**Found by** an independent test of [a fix](side-that-heard-the-others-change-cannot-be-chosen.md), before any release: `epochs/setting-revives-an-abandoned-side`.

**How it showed.** The losing validators got the setting, and kept their folders. They ran again, and the same money was final on two chains.

**Cause.** That fix had a node forget the other side's epochs once the fork was settled. But the setting does not name a side: such a node has the same disk and the same setting whether it was chosen, or somebody forgot to empty it.

**Fix.** That part is undone, since the old bug was only a halt. It would take an order that names the chosen side, and a forced restart is one.

**Cost.** The setting again cannot choose a side that has taken the other's epoch.

**Test.** `TestSettlingAForkRevivesNoAbandonedNode` in `internal/state/replica`.
