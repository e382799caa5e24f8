# 0.1.0 took sound disks for old copies after a rollback

> Area: halts.

**Found by** an independent test of upgrades.

**How it showed.** Validators that went back together stayed halted.

**Cause.** This release's boot numbers did not follow from the one in `.seen`.

**Fix.** Until the switch they do.

**Cost.** A boot number has 32 random bits until then, as in 0.1.0.

**Test.** `TestThePreviousReleaseCanHeedTheRecordsUntilTheSwitch`.
