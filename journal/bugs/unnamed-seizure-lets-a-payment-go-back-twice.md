# A seizure that named no payment let it go back twice

> Area: ledger.

**Found by** an independent test of a till's work.

**How it showed.** Officers returned a payment of 80.00 by a seizure, and left out `--payment`. The shop could then refund the same 80.00.

**Cause.** The flag was optional, so forgetting it looked the same as a seizure for a court.

**Fix.** `act draft seize` needs either `--payment` or `--no-payment`. No ledger can know which payment an order means.

**Cost.** A script that seizes must add a flag. A program that makes the act with a library is not asked, but the act's description tells each officer that it names none.

**Test.** `TestASeizureNamesItsPaymentOrSaysThatThereIsNone`.
