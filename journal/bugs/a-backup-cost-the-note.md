# Restoring a backup cost a validator its note, and could end sealing

> Area: halts.

**Found by** our own review of [the procedures that end sealing](procedures-end-sealing.md).

**How it showed.** One of three validators without anchors restored a backup, as the manual says, and nothing was sealed again. An empty disk would have done no harm.

**Cause.** A backup was marked as a retired disk, so that no marker could prove it. But that mark also says that the key has been on another host, which spoils the note in `record-dir`.
The reverse was wrong too: only the disk knew of `disk retire`, so a key that came back to its former host with an empty disk trusted the outdated note.

**Fix.** `record-dir` names the key's present stay on its host, and a backup carries that name. Only a backup with another name, or none, spoils the note. `disk retire` ends the stay in `record-dir` itself.
A host that has died cannot be retired, and its key may come back to it. Our first version missed that, and failed `TestARestoredBackupKeepsWhatItsHostHasNoted`. So the validator must also have run there since the host booted.

**Cost.** A small file in each of the two folders. A running host that its key has left without `disk retire` now trusts its note beside its own old backup, as it always did beside its old disk. A backup still costs the note after a reboot, or if an earlier release took it.

**Test.** `TestABackupCostsANoteOnlyIfItsKeyMayHaveBeenElsewhere` in `internal/node/validator`.
