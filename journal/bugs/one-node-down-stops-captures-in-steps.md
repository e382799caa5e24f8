# One dead node stopped captures in steps

> Area: clients.

**Found by** an independent test of the clients' fixes.

**How it showed.** With one of a shop's two private nodes down, a hold that had a step could be neither captured nor released.

**Cause.** [The check of a hold's record](one-node-diverts-a-capture.md) used receipts only for a hold without steps. For any other, private nodes had to agree.

**Fix.** Each step is checked against its own proven receipt, and what is held must follow from them. A node can still hide steps, but the ledger declines what they rule out. After such a decline, only a record with more steps is checked in this way.

**Cost.** A proof for each earlier step, up to 32, in place of a second's wait. A hold whose receipt is pruned still needs two private nodes.

**Test.** `TestStepsAreCapturedWithOneOfTwoPrivateNodesDown`, and its like in the SDK. `TestAStepThatIsListedTwiceDoesNotShrinkACapture` guards the new check.
