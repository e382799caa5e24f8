# The index's migration dropped an operator's own tables

> Area: index.

**Found by** an independent test of upgrades.

**How it showed.** Tables named `members`, `requests` or `books`, which an operator kept beside schema 5, were empty after the upgrade.

**Cause.** Migrations 6 to 8 drop each new table first, to clear what the restore of an older dump leaves behind. They did not ask whose it was.

**Fix.** Before any migration, each table that it makes must be absent or have exactly the index's columns. Otherwise nothing changes, and the index exits with 78 and names the table.

**Cost.** Such a table must be renamed before the upgrade.

**Test.** `TestAMigrationReplacesOnlyTheIndexsOwnTables`.
