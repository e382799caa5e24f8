# The index panicked while a dump was being restored under it

> Area: index.

**Found by** an independent test that followed the leads in the clients (`leads-clients/index-panics-during-a-restore`). The script shows it only by chance.

**How it showed.** "index out of range [-1]", in 3 of 8 runs of a plain `pg_restore` over a slow link.

**Cause.** `pg_restore` fills `progress` before `segments`, and the code took for granted that there is always a segment.

**Fix.** The one function that loads segments returns an error if there is none, for queries too. The index then tries again.

**Cost.** None.

**Test.** `TestAHalfRestoredDatabaseIsAnError`.
