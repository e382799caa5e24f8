# A node said nothing when its log had been cut after a clean stop

> Area: storage.

**Found by** the sweep of damaged files: `operator/log-cut-after-a-clean-stop` shows it.

**How it showed.** An archive started with fewer final blocks than it had stopped with, and removed the only file that showed it.

**Cause.** Only `verify` compared the number in `closed` with the last batch.

**Fix.** A start compares them too, and logs an error. It goes on, because what is left is sound like any older copy, and may be the last copy. The sweep now also makes reads fail, which it had left out.

**Cost.** None.

**Test.** `TestADamagedFolderGivesNoWrongAnswer` in `internal/node/daemon`. With `-damages 8` it has 1,002 cases, and all pass.
