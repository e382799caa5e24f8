# A start on a full btrfs volume removed a sound record

> Area: storage.

**Found by** following up the cost of [an earlier fix](full-volume-loses-sound-records.md): `epochs/full-btrfs-volume-loses-records`.

**How it showed.** As there: after restarts on a full volume and a stop of 16 s, the chain waited for `disk trust`.

**Cause.** btrfs copies on write, so overwriting the record needed room too.

**Fix.** Where the file system allows it, the record is marked as not to be copied, and padded to 4 KiB. The mark alone failed, also with room allocated beforehand, as a small file lies in the metadata.

**What is left.** ZFS has no such mark, and btrfs copies once more after each snapshot. There the record is still removed, with a warning. That costs a halt, and never a block.

**Cost.** btrfs keeps no checksum of such a file. The record has its own.

**Test.** Only the script, since it takes a mounted btrfs volume. It needs Debian's `btrfs-progs`.
