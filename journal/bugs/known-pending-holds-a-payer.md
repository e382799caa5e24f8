# A node that keeps saying `pending` holds a payer

> Area: clients.

**Still open.** No answer is wrong.

**Found by** an independent test of the clients' fixes.

**How it showed.** A wallet's first node passed sends on, and answered each question with `pending`. Of 20 payments at once, 18 returned only after their expiry, in Go and TypeScript, although the second node was honest.
The answers were right. With a shorter timeout they are undecided.

**Cause.** Only a wait without a key [asks another node](one-nodes-never-ended-a-question.md). A payer relies on a hedge, which has a budget, and which `NoHedging` turns off.

**Not fixed.** The evident cure lets payers ask too. But honest nodes say `pending` to everybody during a halt, so every wallet would then open connections to all of its nodes, and a false claim of a receipt would earn a send outside the budget.
It was not built, since it should first be measured in an overload and after a halt.

**Test.** `TestKnownIssueANodeThatKeepsSayingPendingHoldsAPayerWithoutAHedge`.
