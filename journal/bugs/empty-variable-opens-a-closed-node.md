# An empty variable opened a closed node

> Area: strangers.

**Found by** an independent test of the operator's tools: `operator/empty-variable-opens-a-closed-node`.

**How it showed.** The settings file named `access`, and the environment had `KESTREL_ACCESS=`, as a container's often does. The node served everyone, and did not say so.

**Cause.** A variable that was set won over the file and the default, even if it was empty. That held for every setting of the three services: `archives`, `relay-to` and the index's `database` and `listen` among them.

**Fix.** An empty variable counts as not set. If the file has that setting, the start is refused with status 78. To let the file win would have the same fault in reverse: `KESTREL_OPEN_TO=` may be meant to close what the file opens.

**Cost.** A variable can no longer clear a setting of the file. A flag still can.

**Test.** `TestAnEmptyVariableClearsNoSetting` in `internal/cli`.
