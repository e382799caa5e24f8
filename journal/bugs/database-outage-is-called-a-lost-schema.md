# Any outage of the index's database was called a lost schema

> Area: index.

**Found by** an independent test of the clients: `clients/database-outage-is-called-a-lost-schema`.

**How it showed.** PostgreSQL was stopped for an update, and the index told its operator to restore it. That would have lost the newer endpoints, and repeated webhooks.

**Cause.** `DB.Upgrade` worded every error of its first query so.

**Fix.** It says that only if the database answers that the table or its rows are missing.

**Cost.** None.

**Test.** `TestOnlyADatabaseThatAnswersIsSaidToHaveLostItsSchema` in internal/index/database.
