# An export from an archive's backup left out what its bucket held

**Found by** an independent test of the operator's procedures.

**How it showed.** All disks were lost, and the archive was started on a backup. It stayed at that backup's last block, although its bucket held later ones. `export --bucket --few-reports` passed, and the successor lacked a sealed payment.

**Cause.** An archive searches its bucket only for gaps under its head, and without a seed that is ahead there is none. `export` never looked at the catalogs.

**Fix.** `export --bucket` opens every other folder that is saved there, and refuses if one goes on from its own. It also refuses if it cannot read them, or finds no catalog, as in a mistyped bucket.

**Still open.** The archive itself stays behind until a seed is ahead, and an export without `--bucket` cannot know. Two cures were weighed, and neither was built.
The search of the bucket walks down from a known hash, so it cannot raise the head. And a start that refilled whenever the bucket is ahead would have to wait for the bucket, and in a shared one would give up a sound folder at each start.

**Cost.** Such an export downloads a database to `TMPDIR` for each archive that has saved there.

**Tests.** `TestAnExportKeepsTheLaterBlocksOfItsBucket` in `internal/cli`, and `TestKnownIssueAnArchiveOnItsBackupStaysBehindItsBucketWithoutASeed` in `internal/node/reader`.
