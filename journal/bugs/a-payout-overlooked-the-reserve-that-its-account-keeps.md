# A payout overlooked the reserve that its account already keeps

> Area: clients.

**Found by** an independent test of payments.

**How it showed.** On a chain with crowded records, a dry run passed, and the real run paid 1 row of 19.

**Cause.** The check computed the reserves for an empty ledger, although it had read the account's own.

**Fix.** An account that keeps reserves has used up its free storage, so it must keep those, and more for all the new rows.
That left a payout that was the first to exceed the allowance, since nodes did not tell it. So `kestrel_governance` now has `records_size`, and the check applies the ledger's own rule to that plus the new rows, and its limit too.

**Cost.** One more member in an answer. At a node of 0.4.0 the check still goes by the account's reserves. It is a node's word of one moment, as the balance is: what others store during the run can still get rows declined, and the next run pays those.

**Tests.** `TestAPayoutIsRefusedIfAFreezeOrItsRecordsWouldStopIt`, and its like in `payout.test.ts`.
