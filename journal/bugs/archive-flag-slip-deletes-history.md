# One start of an archive without its setting deleted the history

> Area: storage.

**Found by** independent tests of the operator's tools and of read nodes: `operator/archive-flag-slip-deletes-history` and `readers/archive-pruned-without-flag`.

**How it showed.** An archive that was started once with the stock `reader.toml` pruned the only copy of the old blocks, without a word.

**Cause.** A folder did not record what it was meant to keep, so the settings of each start decided.

**Fix.** The folder records its two retentions, and whether it holds signed payments. A start that would keep less exits with 78 before it writes anything, unless `confirm-retain` names a duration that is no longer.
Since that names a duration, one that is left in the file still guards against a shorter retention. A folder of format 5 is judged by what it holds.

**Cost.** Lowering a retention takes one more setting. Format 6.

**Test.** `TestAnArchivesFolderIsNotPrunedWithoutTheOperatorsWord` in `internal/node/reader`.
