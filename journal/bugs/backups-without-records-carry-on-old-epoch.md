# Backups on rebuilt hosts carried on an old epoch

> Area: finality.

**Found by** a review of the epochs, and shown by an independent test of them: `epochs/backups-without-records-carry-on-old-epoch`.

**How it showed.** Two hosts of seven were rebuilt from their keys and backups of epoch 0. With the third founder, which had been cut off since then, they resumed that epoch. The same money was final on both chains.

**Cause.** A missing [record](known-old-disks-grown-network.md) said nothing, so those disks counted like any after a reboot. But a reboot keeps the record.

**Fix.** A disk with blocks and no record counts as empty, unless its marker proves it. The first record is written only once the validator votes, so an attempt that has only waited leaves none behind.

One case cannot be fixed: `epochs/known-host-images-carry-on-old-epoch`. In one history two of three founders lose power, and boot again. In another, images of their whole hosts are taken at that moment, records and all, and booted after the network has grown.
The third founder is cut off meanwhile in both. All three hold the same bytes and hear the same messages, and in the first history the chain must resume.

**Cost.** Availability: if most validators start without their records, the chain waits for `disk trust`. So it does after a reboot of most hosts whose `record-dir` cannot be written. A halt [in a network's first blocks](power-loss-in-the-first-blocks.md) was fixed later. One [at an upgrade](upgrade-counts-every-disk-as-empty.md) remains.

**Test.** `TestADiskWithoutItsRecordCountsAsEmpty` in `internal/node/validator`.
