# The draft of a restart asked the wrong committee what it holds

> Area: finality.

**Found by** reading [an earlier fix](silent-or-rekeyed-holder-is-removed.md), as a lead. It has no script: only the test below has shown it.

**How it showed.** The chain stalled just after a change of validators, and all nodes pruned. The draft refused because a validator "has not said what it keeps", although that one had answered with its new key.
It said nothing of a silent validator that the change had added, and that the restart removed.

**Cause.** It looked for the keys of the committee at the restart's base. The nodes have those of the latest.

**Fix.** It goes by the latest committee. What an earlier change left behind was checked when that was submitted.

**Cost.** None.

**Test.** `TestARestartAsksTheLatestValidatorsWhatTheyHold` in `internal/cli`.
