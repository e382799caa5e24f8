# A sliced node without a parent could not be shown the chain's end

> Area: halts.

**Found by** an independent test of the operators' tools, as a lead.

**How it showed.** `kestrel_end` got `cut_off`. `export` refuses a node that has not been shown the end, so one whose parents were gone for good could not be named with `--given-up`.

**Cause.** The node only passed the end up, because it may not know that its signers have been replaced.

**Fix.** It still asks a parent first. If none gives a verdict it takes the end itself, as a full node that is cut off does.

**Cost.** Former operators can stop a sliced node that is cut off, and has missed their replacement. That lapses when a parent is back.

**Tests.** `TestANodeWithoutParentsTakesTheEndAndKeepsIt` and `TestAnEndByFormerOperatorsLapsesOnceAParentIsBack`.
