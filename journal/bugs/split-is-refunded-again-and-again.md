# Each retry of a split's refund paid again

> Area: clients.

**Found by** an independent test of the index.

**How it showed.** At an index that held only a fee's account, three runs of one refund paid back 270 of 90.

**Cause.** The index keeps a split for any one party, but a refund only for its own two. The clients checked its scope only if it lacked the payment.

**Fix.** For a payment with other parties, both clients check that the index holds the refunder or the payer.

**Cost.** One or two more queries for a split's refund.

**Test.** `TestASplitIsNotRefundedAtAnIndexThatHoldsOnlyItsFee` in `client`, and the SDK's `refund.test.ts`.
