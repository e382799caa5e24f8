# Two lost disks of seven let the founders carry on an old epoch

> Area: finality.

**Found by** a review of the epochs, and shown by an independent test of them: `epochs/known-old-disks-grown-network`.

**How it showed.** One founder was on a backup, one on an empty disk, and the third had been cut off since epoch 0. They resumed that epoch, while the other four ran epoch 4.

**Cause.** A backup cannot be told from the validator's own disk after a loss of power, and all that the validator knew of later epochs was on that disk.

**Fix.** A validator keeps a record outside its data folder, of the latest epoch in which it has locked a block. It takes no seat in an earlier one, and says what it waits for. The record is written after the disk is synced, so it never names an epoch that a loss of power could take from everybody.
A host that is rebuilt from only the key and a backup has no record. Its disk [counts as empty](backups-without-records-carry-on-old-epoch.md).

**Cost.** A new file, and the setting `record-dir`. The systemd unit lets the validator write `/etc/kestrel/record`. Going back to an earlier epoch on purpose means removing the record, except where a fork is settled: a new value of that setting gives the recorded epoch up.

**Test.** `TestABackupFromAnEarlierEpochIsNoWitnessThere` in `internal/node/validator`.
