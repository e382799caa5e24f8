# `verify` could not open a read-only snapshot

> Area: storage.

**Found by** an independent test of the operator's tools: `operator/verify-read-only-snapshot`.

**How it showed.** It exited with `rows/LOCK: read-only file system`.

**Cause.** Pebble creates its own lock even to read.

**Fix.** Only the folder's lock is used, and a reader takes it without creating it.

**Cost.** None.

**Test.** `TestAFolderIsExaminedWithoutWritingToIt` in `internal/state/store`.
