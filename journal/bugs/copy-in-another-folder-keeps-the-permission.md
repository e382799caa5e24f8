# A backup that was restored to another path kept the permission for a first start

> Area: finality.

**Found by** an independent test of the operator's tools: `epochs/copy-in-another-folder-keeps-the-permission`.

**How it showed.** The founders' folders were backed up after `disk init`. Data and records were lost on the same day, and the backups were unpacked in new folders. A second chain began.

**Cause.** The [stamp](simulator-restores-the-first-start-permission.md) compared the file's time of birth only at the same path, so that a prepared folder could be moved to its volume. Such a move and a restore leave the same files.

**Fix.** Any copy voids the permission. A rename or a bind mount keeps the file, and so the permission.

**Cost.** A folder that is moved to another volume before the first start must be prepared again there. Five scripts did that, and now prepare the volume.

**Test.** The script, and `TestAPermissionForTheFirstStartDoesNotComeBackWithABackup` in `internal/node/validator`.
