# `index-drop` changed a database of another version

> Area: index.

**Found by** an independent reading of the index.

**How it showed.** The command moved the horizon in a database whose schema was newer or older than its own. An index of that version then deletes the rows by its own rules, which cannot be undone.

**Cause.** It only checked that it could read the progress.

**Fix.** It refuses unless the schema's version is its own. The command of 0.2.0 still does not check, and the changelog says so.

**Cost.** None.

**Test.** `TestTheCommandDropsOnlyMonthsThatHaveEnded` in `internal/cli`.
