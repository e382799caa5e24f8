# Restoring a backup erased a validator's note of its pledges

> Area: finality.

**Found by** an independent test of the fixes to seals.

**How it showed.** One key of four ran twice, and sealed a payment with two honest validators. Both were restored from backups on their own hosts, joined the other side, and sealed the same money again.

**Cause.** Every backup is marked as a retired disk. A start on such a disk erased the note, since another host may have signed more. That also erased what the note forbade.

**Fix.** The note is kept, and marked as partial. It no longer makes the validator sure, and still keeps it from a rival of what it names.

**Left open.** Beside a dead validator, a restored one pauses sealing, as one on a new host does. To trust a backup's note would cure that. But a validator that returns to its former host on a backup would then trust an outdated note. So only [some backups](a-backup-cost-the-note.md) keep it.

**Cost.** One byte in the note.

**Test.** `TestARestoredBackupKeepsWhatItsHostHasNoted` in `internal/node/validator`, and `TestAValidatorThatLostItsDiskSealsOnlyWhereItCanHaveSignedNoRival` in `internal/protocol/seal`.
