# An upgrade with a stop of over 15 s counted every disk as empty

**Found by** an independent test of the epochs: `epochs/upgrade-counts-every-disk-as-empty`.

**How it showed.** Four validators were stopped for 16 s to install a new build over commit 4e16650. All came back with their disks, and waited for `disk trust`.

**Cause.** That build kept no record, and [a disk without one counts as empty](backups-without-records-carry-on-old-epoch.md) unless a recent marker proves it.

**Fix.** A marker expires because another host may have had the seat since. But however old it is, it shows that this very disk was the last to vote on this host, so a record here would have said just what the disk does.
For a folder of a format before 8, the validator therefore writes that record. The disk then counts as unproven, as after any long stop. A copy that is older than the marker, a retired disk, and a folder whose record was removed get none.

**Still open** if the hosts also reboot: `epochs/known-upgrade-with-a-reboot`. Take three founders that ran the earlier build.

1. Their hosts reboot into the new build.
2. Their disks are imaged at that moment. The network is upgraded, and grows to seven. The founders' hosts are then rebuilt from those images and the new build, out of reach of the other four.

The founders hold the same bytes in both, with neither record nor marker. In the second they are a minority that has followed the runbook, and going on makes a second chain.
So start the new build once before the reboot.

**Cost.** None.

**Test.** `TestAnExpiredMarkerStandsInForTheRecordThatAnEarlierBuildDidNotKeep` in `internal/node/validator`.
