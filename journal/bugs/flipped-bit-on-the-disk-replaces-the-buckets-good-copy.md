# A flipped bit on an archive's disk replaced the bucket's good copy

> Area: storage.

**Found by** an independent test of storage.

**How it showed.** A bit flipped in an open volume, whose rows validators had pruned. The block was `pruned` everywhere, and after the next save a refill brought back the same bit.

**Cause.** Reads fell back only on the objects of closed volumes. And a save or a move uploaded a grown volume as it found it.

**Fix.** A row that the disk has lost is read from any saved copy of its volume. A volume that does not begin with the bytes of its last copy has its rows checked first, and those that only the bucket holds are written again.

**Cost.** Each start reads the catalogs once. The comparison uses the reading that names the object. Only a volume that differs costs a walk through its series' rows.

**Test.** `TestDamageOnTheDiskNeverReplacesASavedCopy` in `internal/state/store`.
