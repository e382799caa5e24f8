# A run on separate hosts passed although its fault was never whole

> Area: tests.

**Found by** an independent test of [an earlier fix](late-fault-passes.md): `operator/lab-passes-a-fault-whose-shares-never-overlap`.

**How it showed.** One host stood still for 4 s across an isolation of 2 s, and did its share after the others had undone theirs. With `--shared-machine` the run passed.

**Cause.** The merge compared the last host's start with the end of the load, and not with the first host's undoing.

**Fix.** Such a run fails, also on a shared machine. At first that held only if the fault was over two slots late, which another test found: `operator/lab-passes-a-short-fault-that-was-never-whole`.

**Cost.** A host that stalls for a fault's whole length fails the run. `--shared-machine` still tolerates a late fault that was whole, however briefly, where 866324bc failed one that missed its cue by two slots.

**Tests.** The scripts, and two cases of `TestALateFaultFailsTheRunAndASharedMachineExcusesOnlyOneThatWasTested` in `internal/lab/hosts`.
