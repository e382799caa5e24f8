# The evidence of a settled fork halted a new read node

> Area: finality.

**Found by** the project's own reviews, and shown on real processes by `epochs/known-old-evidence-halts`.

**How it showed.** A read node that was set up after the settlement, without the setting, halted for good when somebody showed it the old evidence.

**Cause.** The settlement is not on the chain, so the node could not know of it.

**Fix.** A read node leaves a fork to the validators if one side had ended before its folder was made. It keeps the evidence and passes it upstream. If the fork is not settled the validators halt, and it halts with its upstream. A validator still needs the setting, since the decision is its operator's.

**Cost.** None.

**Test.** `TestAReadNodeLeavesAForkFromBeforeItsTimeToTheValidators`.
