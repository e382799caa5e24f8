# An index ran on with a malformed URL

> Area: index.

**Found by** an independent test of upgrades.

**How it showed.** With an archive that lacked its `https://`, the index started, stored nothing, and tried for ever. So it did with a `database` that was no SQLite file.

**Cause.** Each error of connecting or migrating was taken for one that passes.

**Fix.** The URLs are checked before the start, by the client's own rule, and both mistakes exit with 78.

**Cost.** None that is known. It was not timed.

**Test.** `TestAnIndexWithWrongSettingsIsNotStartedAgain`.
