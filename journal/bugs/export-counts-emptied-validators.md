# `export` counted validators that had lost their disks

> Area: finality.

**Found by** an independent test of recovery.

**How it showed.** Three emptied validators copied the fourth's short history, and the export dropped a sealed payment without a warning.

**Cause.** Any validator with a log counted as a report.

**Fix.** `kestrel_epochs` says `forgetful` while the disk is lost, or lacks pledges that the validator may have sealed. Such a node reports for no seat.

**Cost.** Such an export needs `--few-reports`. Nodes of earlier builds do not say it.

**Test.** `TestEmptiedValidatorsSaySoWhateverTheyHaveFetched` and `TestAForgetfulValidatorReportsForNoSeat`.
