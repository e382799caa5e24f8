# A hung disk kept a conflict out of a healthy database

> Area: index.

**Found by** an independent test of the index: `clients/hung-folder-keeps-a-conflict-from-the-database`. It came with [the file that remembers a conflict](index-forgets-a-conflict-that-its-database-refused.md).

**How it showed.** An index found a conflict while its host's disk hung and its PostgreSQL was well. It was killed, started with only the undone side in reach, and announced a payment of that side as final.

**Cause.** It synced the file before it wrote to the database, and waited for that without a limit.
Reading showed a second fault. The file was named after the text of `--database`, so two indexes with one token file and the same relative name would share it, and could remove each other's.

**Fix.** The file is written in the background, and only a stop waits for it. Its name goes by the absolute path of an SQLite file, or by PostgreSQL's host, port, database, user and options, without the password.

**Cost.** The file has another name, which no release had used. A kill just as a conflict ends can leave the file, so that the conflict returns until a current node locks more.

**Test.** `TestAConflictReachesTheDatabaseWhileItsFileHangs` in `internal/index`, and `TestAConflictFileGoesByTheDatabaseAndNotByItsSpelling` in `internal/cli`.
