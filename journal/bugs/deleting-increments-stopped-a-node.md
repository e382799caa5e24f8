# Deleting the increments could stop a running node

> Area: storage.

**Found by** an independent test of restarts, before any release had it.

**How it showed.** Their folder was removed while one was being written, which the manual allows, and the validator exited. Nothing was lost.

**Cause.** Any error in writing a file counted as the disk's failure.

**Fix.** An increment whose folder has gone is given up, and a listing passes over a file that has. Until the next checkpoint a start replays instead.

**Cost.** None.

**Test.** `TestIncrementsMayBeDeletedWhileOneIsBeingWritten`.
