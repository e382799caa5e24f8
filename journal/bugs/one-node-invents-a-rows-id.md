# One node could invent the id of a payout's paid row

> Area: clients.

**Found by** a review of the payouts' proofs.

**How it showed.** A payout was run again, and a node changed the salt in a row's record. The row was rightly `already_paid`, but under the id of a purchase that never existed. A look-up would call that expired.

**Cause.** The proof of all rows at once covers their list, number and total, but not the purchases that paid them.

**Fix.** The rows of other runs are then checked as in a dry run: by their receipts, or by two nodes. An id that is not confirmed is left out. The payout still succeeds, since its rows are proven to be paid.

**Cost.** An unchanged payout that is run again takes as long over its earlier rows as [a dry run](a-changed-payout-proved-every-row.md). If they are pruned or over 256, and only one of several nodes answers, they have no ids.
At first so many got a proof each. An independent test found that 5,000 then took 72 s in place of one.

**Test.** `TestOneNodeCannotGiveAnEarlierRowAFalseID` and `TestTheIDsOfManyEarlierRowsAreNotWorthAProofEach`, and their like in the SDK.
