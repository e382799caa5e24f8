# A kill during pruning made a sound folder look damaged later

> Area: storage.

**Found by** an independent test of the start's new checks: `operator/stale-volume-row-sets-a-folder-aside`.

**How it showed.** A validator was killed as it removed a volume. After its retention was raised, a start set the whole folder aside.

**Cause.** The file was removed before its row. The row stayed, and once older history was fetched again the volume no longer counted as empty.

**Fix.** The row is deleted and synced first. A start deletes the rows of empty volumes that have no file.

**Cost.** None.

**Test.** `TestACrashWhileAVolumeIsRemovedIsNoDamageLater` in `internal/state/store`.
