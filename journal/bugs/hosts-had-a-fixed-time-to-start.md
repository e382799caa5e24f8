# Hosts had a fixed time to get ready

> Area: tests.

**Found by** runs of the suite on starved processors. It was a known issue.

**Cause.** Hosts must agree on when the load begins, and that time was chosen before their processes were launched: 10 to 13 s ahead in the tests. A host that needed longer failed the run.

**Fix.** With `--start -`, a step or a load says when it is ready, and then reads the start. `scripts/hosts` and the tests choose it once all have said so. Only that one line must still arrive in time.

A test of real processes that fails now also keeps its histories, disks and logs. [One failure](audit-guesses-a-keyrings-version.md) had to be traced without them.

**Cost.** `LEAD` counts from when the hosts are ready, so its default is 30 s instead of 40. `REMOTE` must pass input and output on as they come, as `ssh` does.

**Test.** `TestARunWaitsForAHostThatIsSlowToStart`.
