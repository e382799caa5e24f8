# Damage in old history stopped a node at every read, for ever

> Area: storage.

**Found by** independent tests of disks, read nodes and the operator's tools: `disks/flipped-bit-crash-loop`, `readers/damaged-row-crash-loop` and `operator/hot-copy-crash-loop`.

**How it showed.** After one flipped bit in a volume, or a restore from a copy that was taken file by file, any client could end the process. Each start found nothing wrong.

**Cause.** Every failed read was final for the process, and nothing recorded it. A start did not compare the volumes with their rows.

**Fix.** A value that a running node cannot read is listed on the disk, and answered with `pruned`. Validators and archives read it again, and then fetch it from a peer or compute it from the receipts.
A start sets a folder aside whose volume is short or missing. Damage to the database itself leaves a note, after which the next start reads all of it.

**Cost.** Format 6. A read node that is no archive does not fetch such a row again. Nothing looks for damage that nobody reads, except `verify`.

**Test.** `TestDamagedHistoryIsRefusedRememberedAndMended` in `internal/node/backfill`, and `TestDamageThatStoppedANodeIsFoundByItsNextStart` and `TestLostWritesAreFoundBeforeAnythingIsChanged` in `internal/state/store`.
