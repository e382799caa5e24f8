# A call that the store had given up could pass for a success, or outlive the database

> Area: storage.

**Found by** the tests of the store, under the race detector on a busy machine. It has no script.

**How it showed.** A start on a full disk once panicked on a nil pointer. A scan that met damage once raced with the closing of the database.

**Cause.** Calls into Pebble run on a goroutine that the caller can abandon. The reason for abandoning one was read from a context that ends a moment later than the one that was waited for, so it could be nil.
And a damaged database was closed while an abandoned call still ran.

**Fix.** The reason comes from either context, and closing waits for the calls.

**Cost.** None.

**Test.** `TestACallThatWasGivenUpNeverPassesForASuccess` and `TestADamagedDatabaseIsClosedOnlyAfterItsCallsHaveEnded`.
