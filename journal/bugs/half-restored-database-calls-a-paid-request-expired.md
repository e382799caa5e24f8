# An index answered from a database that was half restored

> Area: index.

**Found by** following up a tester's lead. `clients/half-restored-database-calls-a-paid-request-expired` shows it, with the tables in an order that `pg_restore --jobs` may choose.

**How it showed.** Without `--single-transaction`, the index read its progress before the payments had arrived, and called a paid request expired. A test then showed that any restore could leave short totals for good, if it came while a segment was being added up.

**Cause.** The index took the database for whole once `progress` and `segments` had rows. And it added a segment up in several statements, without looking again at whether that was still final.

**Fix.** A restore gives a table its primary key only after its rows, so on PostgreSQL every transaction fails while one of those is missing. Each transaction that reads or saves a segment's totals checks that segment's bounds.

**Cost.** One more statement in each transaction on PostgreSQL, in the same round trip. Its time was not measured. A database that has lost a primary key for good is refused, with that reason.

**What remained.** Rows that are loaded with `--data-only` were [noticed only later](data-only-restore-goes-unnoticed.md).

**Test.** `TestNothingReadsOrWritesWhileATableIsStillToBeRestored` and `TestASegmentThatARestoreCutsShortIsNotTotalled` in internal/index/database.
