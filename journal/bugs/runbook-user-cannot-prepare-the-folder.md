# The first start failed on a host that was prepared as the runbook says

> Area: halts.

**Found by** an independent test of the operators' tools: `operator/runbook-user-cannot-prepare-the-folder`.

**How it showed.** `disk init` could not make `/var/lib/kestrel`.

**Cause.** Only the systemd unit made that folder, and it had not run yet.

**Fix.** Preparing a host makes the folder, and gives it to the user.

**Cost.** None.

**Test.** The script alone, since it needs a second user.
