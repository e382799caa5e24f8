# A refund key gave a sale from before version 5 back twice

> Area: ledger.

**Found by** the design of [the cap on refunds](../capping-refunds.md#across-the-switch), and listed as a known issue of 0.4.0.

**How it showed.** A sale of 5 was refunded in version 4. After the switch, a key that could only refund proved the sale, showed an empty tally, and gave it back again.

**Cause.** The tallies begin with version 5, and nothing can tell the ledger of earlier refunds.

**Fix.** In [version 6](../version-6.md#sales-from-before-version-5) such a key is denied every payment whose id does not rule out that it was made earlier.

**Cost.** On a chain that began before version 5, those sales and all Ethereum transfers need a key that may pay.

**Test.** `TestFromVersion6AKeyThatMayOnlyRefundGivesNoSaleBackTwice`, and `TestInVersion6ATillRefundsOnlySalesThatTheLedgerHasCounted` with a client and an index.
