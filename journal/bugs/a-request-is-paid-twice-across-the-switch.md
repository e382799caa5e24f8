# A request is paid twice across the switch to version 3

> Area: ledger.

**Found by** an independent test of upgrades.

**How it showed.** One account paid a request just before the switch, and another just after it. Both were charged.

**Cause.** Before version 3 the ledger keeps no record of a paid request, and afterwards it takes a missing record to mean that the request is open.

**Fix.** [Version 4](../version-4.md) declines a request that could have been paid without leaving a record, with `request_too_old`. Version 3 must keep its rules, so the commands draft no switch to it, and lanes refuse one. A successor still begins in 3, but no request of its parent can be paid there.
Having wallets ask first was rejected. A node names only the first payer, so a second who had also paid, or whose payment was on its way, would be told that it was not charged.

**Cost.** Once in the life of such a chain, unpaid requests are declined too: those that are open at the switch and, with the usual lifetime, those of the next ten seconds. Paying a request compares two more numbers. A chain in version 1 or 2 cannot stop at 3 for the sake of programs of 0.2.0.

**Test.** `TestAChainOfThePreviousReleaseIsNotSwitchedToVersion3`, `TestARequestIsNotPaidOnBothSidesOfTheSwitch` and `TestARequestIsTooOldExactlyIfItCouldHaveBeenPaidWithoutARecord`.
