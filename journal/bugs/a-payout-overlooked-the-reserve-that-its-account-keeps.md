# A payout overlooked the reserve that its account already keeps

> Area: clients.

**Found by** an independent test of payments.

**How it showed.** On a chain with crowded records, a dry run passed, and the real run paid 1 row of 19.

**Cause.** The check computed the reserves for an empty ledger, although it had read the account's own.

**Fix.** An account that keeps reserves has used up its free storage, so it must keep those, and more for all the new rows.

**Cost.** If the crowding has eased since the account last stored anything, the check asks for more than the ledger would. Nodes do not tell the present allowance, so a payout that is the first to exceed it can still stop halfway.

**Tests.** `TestAPayoutIsRefusedIfAFreezeOrItsRecordsWouldStopIt`, and its like in `payout.test.ts`.
