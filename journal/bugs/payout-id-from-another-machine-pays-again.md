# A payout paid again under another form of its id

**Found by** an independent test of the clients.

**How it showed.** A retry whose id had decomposed accents, or a trailing carriage return, paid the whole file again.

**Cause.** Idempotency keys are compared as bytes.

**Fix.** Both libraries refuse such a name if nothing has been paid under it: a payout's id, a partial refund's reference, and a step's. Normalizing it would have made calls that began under such a name pay again.

**Cost.** A call that began under such a name is still repeated only by those very bytes.

**Test.** `TestADryRunRefusesWhatCouldPayTwiceOrInPart`, `TestAReferenceInAnotherFormDoesNotRefundAgain` and `TestAStepsReferenceMustHaveOnlyOneForm` in `client`, and their like in the SDK.
