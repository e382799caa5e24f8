# A request is paid twice across the switch to version 3

**Found by** an independent test of upgrades.

**How it showed.** One account paid a request just before the switch, and another just after it. Both were charged.

**Cause.** Before version 3 the ledger keeps no record of a paid request, and afterwards it takes a missing record to mean that the request is open.

**Fix.** None yet. The ledger would have to decline requests whose minute began before the switch, which changes what existing blocks mean and so needs a new version of the protocol.
Having wallets ask first was rejected. A node names only the first payer, so a second who had also paid, or whose payment was on its way, would be told that it was not charged.
It concerns only requests that are open at the switch, and they fare as they would have before it.

**Test.** `TestKnownIssueARequestIsPaidOnBothSidesOfTheSwitch`, which is expected to fail.
