# The manual overwrote a running node's access file

> Area: answers.

**Found by** an independent test of upgrades, from reading the code.

**How it showed.** A node that read the file or a group during the copy could drop tokens or members for a second.

**Cause.** `cp` empties a file before it writes it.

**Fix.** The step copies the files aside, and moves them into place.

**Cost.** None.

**Test.** `TestRunbook` takes the step. No test provokes the race.
