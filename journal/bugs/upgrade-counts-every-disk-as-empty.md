# An upgrade with a stop of over 15 s counts every disk as empty

> Area: halts.

**Still open.** A cure was tried, and taken out again, because it made two chains.

**Found by** an independent test of the epochs: `epochs/upgrade-counts-every-disk-as-empty`. A reboot does the same: `epochs/known-upgrade-with-a-reboot`.

**How it shows.** Four validators are stopped for 16 s to install a new build over commit 4e16650. All come back with their disks, and wait for `disk trust`.

**Cause.** That build kept no record, and [a disk without one counts as empty](backups-without-records-carry-on-old-epoch.md) unless a recent marker proves it.

**What was tried** (916bdc5). A marker of any age stood in for the record, since it shows that this disk was the last to vote on this host. That [revived an epoch that had ended](expired-marker-revives-an-ended-epoch.md).

**Why nothing will do.** Both histories begin alike: the founders, on the earlier build, are stopped.

1. Some time later they start with the new build.
2. Their disks are backed up, retired, and moved to hosts with the new build. The network grows until they are a minority. Those hosts are lost, and the backups are restored on the first ones, out of reach of the later validators.

The first hosts have the same disks and markers in both, and no record. In the second every step is in the runbook, and going on makes a second chain.
So keep the stop under 15 s. Upgrading one validator at a time is [no way round](rolling-upgrade-never-links.md).
