# A key that could only refund paid anybody any amount

> Area: ledger.

**Found by** an independent test of the clients, from a known issue.

**How it showed.** The key paid 900 to a stranger, and named somebody else's payment of 5.

**Cause.** The ledger does not remember payments, so it cannot check whom a refund pays, and the key needed no limit.

**Fix.** Both libraries and the command refuse such a grant without a budget or a list of payees. So does [version 4](../version-4.md), in which an older key of that sort can neither refund nor pass the right on.

**Cost.** Such keys must be authorized again. Within its budget, a key could still pay a stranger, until version 5 [capped refunds](../capping-refunds.md).

**Test.** `TestAKeyThatMayOnlyRefundNeedsABound` and `TestAnUnboundedKeyOfVersion3CannotHandOutFreshBudgetsForRefunds`. For version 5, `TestNoEvidenceLetsARefundStrayFromItsPayment` and `TestAKeyThatMayOnlyRefundMustProveThatThePaymentWasPaid`.
