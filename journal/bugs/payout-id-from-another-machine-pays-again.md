# A payout paid again under another form of its id

> Area: clients.

**Found by** an independent test of the clients.

**How it showed.** A retry whose id had decomposed accents, or a trailing carriage return, paid the whole file again.

**Cause.** Idempotency keys are compared as bytes.

**Fix.** Both libraries refuse such a name if nothing has been paid under it: a payout's id, a partial refund's reference, and a step's. Normalizing it would have made calls that began under such a name pay again.
They also refuse a clean name if 0.2.0 has used another form of it. The ledger keeps only hashes, and cannot list a payer's records, so they try up to about 800 forms: decomposed, with a line end, a byte order mark or a space, with two or a run of those on one side, with up to two spaces or tabs on each, or padded to a column's width.
Rarer forms are not found, and no list can have them all. Comparing rows would not help, since next month's payroll may have the same.

**Cost.** A call that began under such a name is still repeated only by those very bytes. A new payout makes up to four more reads.

**Test.** `TestAPayoutThatBeganUnderADoubtfulIDIsFinishedOnlyUnderThat`, `TestADryRunRefusesWhatCouldPayTwiceOrInPart`, `TestAReferenceInAnotherFormDoesNotRefundAgain` and `TestAStepsReferenceMustHaveOnlyOneForm` in `client`, and their like in the SDK. `TestKnownIssueAPayoutIDInARareFormIsNotFound` is expected to fail.

**What was open at commit 55fcbc4c.** A payout that 0.2.0 began under an id with unusual padding, such as three spaces on each side, pays again under the clean id. Shown by `TestKnownIssueAPayoutIDInARareFormIsNotFound`.
