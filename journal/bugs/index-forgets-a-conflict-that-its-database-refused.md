# An index that ended while its database was down forgot its conflict

> Area: index.

**Found by** a review of [an earlier fix](conflict-from-an-outage-is-never-saved.md): `clients/index-forgets-a-conflict-that-its-database-refused`.

**How it showed.** An index found a conflict while its database took no writes, and was killed. At its next start it reached only the undone side, and announced a payment of that side as final.

**Cause.** The database was the only place where it kept anything.

**Fix.** It also writes the conflict to a file beside its token's, and removes that when the conflict ends. A start believes either, and brings the database up to date.
A database without locks is a new one, and ends the file. The file's name depends on `--database`, since indexes may share a token.

**Cost.** A new file. If another index's rows are put in this one's place during a conflict, that lasts until a current node has locked more on top of them.
An index whose folder cannot be written logs a warning, and is [as it was before](../../docs/known-issues.md#clients). So is one whose `--database` is changed to another name for the same rows.

**Test.** `TestAnIndexThatEndsBeforeItsDatabaseHasTheConflictRemembersIt`, `TestANewDatabaseDoesNotInheritAConflict` and `TestAConflictThatHasEndedDoesNotReturnAtAStart`, in `internal/index`.
