# Overruling did nothing if the restart had named the next epoch

> Area: finality.

**Found by** an independent test of restarts and forks: `epochs/overrule-without-skip-halts-chain`.

**How it showed.** The operators overruled a half-sent restart as the command advised. Its holder returned, and stopped every validator.

**Cause.** Only an act that skipped a number counted as overruling.

**Fix.** The draft had since been changed to skip a number in any case. Overruling is now [a field of the act](routine-act-overrules-restart.md), so no skip is needed.

**Cost.** None beyond that format.

**Test.** `TestOnlyAnActThatSaysSoOverrulesARestartAndBothSidesActOnIt` and `TestOnlyAChangeThatNamesAnEpochOverrulesARestart`.
