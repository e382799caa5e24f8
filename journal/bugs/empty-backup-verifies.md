# A backup without any block verified

> Area: storage.

**Found by** an independent test of the operator's tools.

**How it showed.** The backup of a new disk passed with exit code 0, so a job could replace the good one with it.

**Cause.** An empty range counted as verified.

**Fix.** `verify` exits with 1 if it has checked no block. `backup` still copies any folder.

**Cost.** None.

**Test.** `TestVerifyFailsAFolderWithoutBlocks` in `internal/cli`.
