# A node whose `data` was a file was restarted for ever

> Area: answers.

**Found by** an independent test of upgrades, from reading the code.

**How it showed.** It exited with 1, and not 78.

**Cause.** That error was not among those that no restart can cure.

**Fix.** It is now.

**Cost.** None.

**Test.** `TestANodeWhoseDataIsAFileIsNotStartedAgain`.
