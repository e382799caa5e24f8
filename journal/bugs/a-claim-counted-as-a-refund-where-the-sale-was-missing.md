# A mere claim counted as a refund, and a refunded fee as earned, where an index lacked the sale

> Area: index.

**Found** by an independent test of the index's books.

**How it showed.** After a drop, a "refund" of a purchase that nobody had made got `is_refund`, and counted among the day's refunds. At an index that had skipped a sale, the refund of its fee was missing from the settlement's refunded fees, with no warning.

**Cause.** For a payment from before its period, the index believed the ledger's check. But that proves the payment only if the refund brings a proof, which a key that may pay need not. And no refund says whether it gives back a fee.

**Fix.** Without the payment or its remnant, only a refund with a proof is one. Any other is a claim, so its sums say `refunds_incomplete`. A settlement says so too if it has a proven refund of an unknown payment.
`kestrel statement` from a node marks a refund only if it has seen the original, as its help says.

**Cost.** At an index that has skipped a sale, the owner's own refund of it counts as a payment, with that warning. A settlement at an index that lacks some past reads the period's rows of `refund_log`. Rows that 0.4.0 wrote keep their flag.

**Tests.** `TestAClaimOfASaleThatWasNeverMadeIsNoRefundAfterADrop`, `TestAnIndexThatHasSkippedThePastCountsProvenRefundsAndRefundsLaterSales`, `TestASettlementSaysSoIfItCannotTellWhetherARefundWasOfAFee`.
