# An index answered while `pg_restore --data-only` was loading its rows

> Area: index.

**Found by** the author of [the fix for other restores](half-restored-database-calls-a-paid-request-expired.md).

**How it showed.** With `progress` loaded and `payments` still empty, the index followed the chain again, and called a paid request expired.

**Cause.** It knew a restore by its missing keys, and this kind keeps them. In their usual order the tables do no harm, since `segments` comes after all that matter. With `--jobs` the order is any.

**Fix.** Every transaction fails while a session of `pg_restore` is connected to the database. A new writer also refuses a database that counts payments and has no rows of them, as after a restore that broke off.
Saving which tables have rows would cover every table. But transactions that delete would race to keep that list true, and one wrong entry would refuse a sound database for good.

**Limit.** A parallel restore that fails, and leaves only a smaller table empty, is noticed only by its exit code.

**Cost.** Each transaction on PostgreSQL lists the sessions, in the same round trip. A restore of anything else into the same database holds up the index.

**Test.** `TestRowsThatPgRestoreIsStillLoadingGiveNoAnswer`.
