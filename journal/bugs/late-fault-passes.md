# On separate hosts a run passed although its fault came after the load

> Area: tests.

**Found by** a second reader of [the fix for missed cues](hosts-miss-their-cue.md).

**How it showed.** With a delay of 8 s planted before the cue, in a run of 7 s, the kill came after the load had ended. The run passed with 0 violations, where 866324bc fails it.

**Cause.** The wait for a cue had ended two slots after it was due, and that was the only check of a fault's time. The fix made the wait 15 s, and the merge never looked at when a fault began.

**Fix.** The merge compares each host's time with when the fault was due, also for a fault without a cue, which had no limit before. Over two slots fails the run.
`--shared-machine` reports that without failing, but never if the load had ended or [too little of it was left](../../internal/lab/hosts/README.md#without-ssh).
`TestSeparateHostsAgreeOnTheirFaultsAndMakeOneCheckedReport`, its scenario, limits and seed are unchanged.

**Cost.** The report has a new field, `tolerated`. A machine that stalls until the load is nearly over fails the run even as a shared one, since the fault was not tested.
As for a late verdict, `--shared-machine` asks for no proof of a stall. `bench` on one machine is unchanged: it reports when a fault began, and sets no limit but the 15 s for a cue.

**Test.** `TestALateFaultFailsTheRunAndASharedMachineExcusesOnlyOneThatWasTested` in `internal/lab/hosts`. The planted delay needs a patched build, so there is no script.
