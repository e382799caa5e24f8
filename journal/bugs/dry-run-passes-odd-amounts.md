# A payout's dry run passed an odd amount

> Area: clients.

**Found by** an independent test of the clients.

**How it showed.** With a row of 33.3333 EUR the dry run exited with 0, and the payout paid only the other rows.

**Cause.** The plan did not look at the smallest unit.

**Fix.** Both libraries check each unpaid row against it first. The SDK also refuses a `dryRun` that is no boolean.

**Cost.** None.

**Test.** `TestADryRunRefusesWhatCouldPayTwiceOrInPart` in `client`, and the SDK's `payout.test.ts`.
