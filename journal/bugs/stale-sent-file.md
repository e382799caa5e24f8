# A refused restart was reported as sent

> Area: finality.

**Found by** an independent test of the operator's tools: `operator/stale-sent-file`.

**How it showed.** After one restart by the runbook, a later one that was refused exited with `THE RESTART HAS BEEN SENT`.

**Cause.** The note of the first was a file of its own, which named no act and outlived the runbook's cleaning up.

**Fix.** This had been cured by the time of the report: the note is now a line in the submitter's key file.

**Cost.** None.

**Test.** `TestSubmitNeverCallsARestartRefusedOnceItHasBeenSent`.
