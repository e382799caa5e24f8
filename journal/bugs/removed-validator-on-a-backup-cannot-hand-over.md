# A removed validator on an old disk never handed over

> Area: halts.

**Found by** an independent test of the fixes.

**How it showed.** One of three was removed while it was down, and came back on a backup with its note. Only a waiver let the chain seal again.

**Cause.** It signed only once its disk had the noted block, and a key without a seat is given no blocks.

**Fix.** It asks in its calls for a path of hashes from the noted block to the base. That proves as much.

**Cost.** Until it has the path, every second greeting claims more history than it can give. No message has changed.

**Test.** `TestARemovedValidatorOnABackupHandsOverOnlyIfItsNoteLeadsToTheBase` and `TestARemovedValidatorWithoutItsDiskLearnsThatItsNoteLeadsToTheBase`.
