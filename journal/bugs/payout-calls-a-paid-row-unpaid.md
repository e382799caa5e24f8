# A payout called a paid row unpaid

> Area: clients.

**Found by** an independent review of the design.

**How it showed.** In a test, a row that another run had just paid stayed `unpaid`, and the payout failed.

**Cause.** After `already_paid`, the row's record could be read at a node that lagged.

**Fix.** That read must reflect the decline's seq.

**Cost.** None.

**Test.** `TestARowThatAnotherRunHasJustPaidIsNotMissedAtANodeThatLags` in `client`, and the SDK's `payout.test.ts`.
