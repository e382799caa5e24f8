# The checkers accepted zeroed marks anywhere, and any `unsettled` for an act

> Area: answers.

**Found by** a review of the changes to the checkers. It has no script.

**How it showed.** It did not show in a run. The lab's checker, the audit and `verify` would have passed a blank partial block without a halt, and the audit any act refused as `unsettled`.

**Cause.** They were taught the new cases without their conditions.

**Fix.** The first block to begin with or after a blank partial block that zeroes marks must be at least six slots after that one's parent. Validators vote more than eight slots later by their clocks, and a block may be dated back by three. `unsettled` needs a rival act in the record.

**Cost.** None.

**Test.** `TestMarksAreZeroedOnlyAfterAHalt` in internal/node/verify and audit/check, `TestUnsettledNeedsARivalAct`, and the lab checker's plant "blank without a halt".
