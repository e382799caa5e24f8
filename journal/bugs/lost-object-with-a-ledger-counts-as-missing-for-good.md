# A lost copy of the ledger counted as missing for good

> Area: storage.

**Found by** an independent test of storage.

**How it showed.** With every block fetched again, `kestrel_missing_blocks` stayed at 2, and `verify --data` exited with 7.

**Cause.** A kept ledger is dropped only if its row is gone, which was never true of a bucket's row.

**Fix.** [As for certificates](lost-object-is-never-mended-from-the-other-archive.md). The audit also forgets a lost object to which no row points any more.

**Cost.** `verify --from` starts from an earlier ledger.

**Test.** `TestTheRowsOfALostObjectAreListedAtOnceAndSoonGivenUp` in `internal/state/store`.
