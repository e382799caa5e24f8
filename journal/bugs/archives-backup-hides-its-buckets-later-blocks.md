# An export from an archive's backup left out what its bucket held

> Area: finality.

**Found by** an independent test of the operator's procedures.

**How it showed.** All disks were lost, and the archive was started on a backup. It stayed at that backup's last block, although its bucket held later ones. `export --bucket --few-reports` passed, and the successor lacked a sealed payment.

**Cause.** An archive searches its bucket only for gaps under its head, and without a seed that is ahead there is none. `export` never looked at the catalogs.

**Fix.** `export --bucket` opens every other folder that is saved there, and refuses if one goes on from its own. It also refuses if it cannot read them, or finds no catalog, as in a mistyped bucket.

**Later.** The archive itself stayed behind until a seed was ahead, and an export without `--bucket` could not know. [Both are cured](../choosing-a-side.md).

**Cost.** Such an export downloads a database to `TMPDIR` for each archive that has saved there.

**Tests.** `TestAnExportKeepsTheLaterAndTheSealedBlocksOfItsBucket` in `internal/cli`, and `TestAnArchiveOnItsBackupFollowsItsBucketWithoutASeed` in `internal/node/reader`.
