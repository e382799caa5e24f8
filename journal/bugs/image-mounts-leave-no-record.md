# The image's documented mounts left no place for the record

> Area: halts.

**Found by** an independent test of the fixes to rejoining (`epochs/image-mounts-leave-no-record`).

**How it showed.** With the keys on a read-only mount, validators ran with only a warning. After a reboot of all hosts they said that they had no data, and the chain waited for its operators.

**Cause.** The record goes beside the key by default, and [a disk without one counts as empty](backups-without-records-carry-on-old-epoch.md).

**Fix.** A validator exits with 78 if it can never write to `record-dir`, and the image's instructions list a volume for it. It cannot tell that a writable folder will not last.

**Cost.** A validator whose key is in a read-only folder now needs `record-dir`.

**Test.** `TestAValidatorDoesNotStartWithoutAPlaceForItsRecord` in `internal/cli`. The script counts that refusal as holding.
