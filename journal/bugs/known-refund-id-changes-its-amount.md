# An id that was shown paid came back with another amount

> Area: clients.

**Found by** an independent test of the clients: `leads-clients/known-refund-id-changes-its-amount`.

**How it showed.** A payer labelled a payment of 100.00 as a refund. `Await` showed it as provisional, it was revoked, and `Await` then showed the same id as locked for 0.000001.

**Cause.** A refund's id leaves out its amount and reference, so that rivals exclude each other. Only the payer's side of the client allowed for that.

**Fix.** `Await` and `wait` return a refund's receipt only once it is locked.

**Cost.** A wait for a refund at the provisional level lasts until its lock. Subscriptions still show provisional refunds, and revoke them.

**Test.** `TestAWaitDoesNotShowARefundWhoseTermsMayStillChange`.
