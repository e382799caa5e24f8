# `verify` failed on a sound archive that had begun on a validator's folder

> Area: storage.

**Found by** an independent test of [another fix](archive-lacks-its-last-second.md), which caused it: `operator/verify-fails-on-an-archive-that-began-as-a-validator`.

**How it showed.** `verify` exited with 1 about signed payments of the last seconds, which it leaves out for any other archive.

**Cause.** Such a folder was known for an archive's only by its latest lock lacking its sub-blocks, and those now come first.

**Fix.** The folder records whether an archive was the last to run on it.

**Cost.** One more row, which earlier builds ignore.

**Test.** `TestAFolderKnowsWhetherAnArchiveRanOnItLast` in `internal/node/backfill`.
