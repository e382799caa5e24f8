# Going back to 0.1.0 and to backups lost final payments

> Area: finality.

**Found by** an independent test of upgrades.

**How it showed.** The chain resumed by itself from the copies of before the upgrade.

**Cause.** This release wrote zero over the boot number in `.last`, so 0.1.0 ignored that file, and left `.seen` to vouch for the copy.

**Fix.** Until the switch, both files name one boot number, and `.seen` has the latest epoch.

**Cost.** One more write for each start and epoch before version 3.

**Test.** `TestThePreviousReleaseCanHeedTheRecordsUntilTheSwitch`.
