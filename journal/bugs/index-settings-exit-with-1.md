# An index with a malformed setting exited with 1

> Area: answers.

**Found by** an independent test of the operator's tools (`operator/index-settings-exit-with-1`).

**How it showed.** With a malformed `database` or `share`, the unit started the index again every second, for ever. The runbook promises status 78, which stops that.

**Cause.** Those two settings are checked inside `index.Run`, and the command gave 78 only for a database of another index.

**Fix.** `Run` marks the errors from before it begins, and the command treats them like those of its other settings. A full disk still gives 1.

**Cost.** A missing folder for the SQLite file now stops the unit too, as a missing folder for its token does.

**Test.** `TestAnIndexWithWrongSettingsIsNotStartedAgain` in `internal/cli`.
