# The ledger's property test judged a partial block's refunds by two pasts

> Area: tests.

**Found by** a run of `TestLedgerAgreesWithTheModel` with a new seed.

**How it showed.** The model wanted `refund_overtaken` for a refund that the ledger paid.

**Cause.** The test was wrong. Drawing a refund may add the peak of its proof to the past. The model judged each payment as it was drawn, and the ledger got the past that the last one left.
So a later refund could add the very peak that an earlier one had missed.

**Fix.** A peak that a payment has missed stays out of its partial block's past. The comparison is the same.

**Cost.** None.

**Test.** That one, with `-rapid.seed=9774673411484681319`.
