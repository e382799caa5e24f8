# On separate hosts a fault was not applied if its partial block was late

> Area: tests.

**Found by** CI on a starved machine: `TestSeparateHostsAgreeOnTheirFaultsAndMakeOneCheckedReport` failed with "no host applied it".

**How it showed.** Stopping every process of that test's run for 0.6 s or 1.6 s, across the time of its kill, gives the same message.

**Cause.** So that they would agree, the hosts named the partial block in advance by its slot, and took it only while it was fresh. A proposer that is late closes its block early, or skips the slot.

**Fix.** The cue is the chain's first partial block with that number from the fault's time on, whenever a host hears of it. A host that begins to listen late has the headers replayed.
A proposer that is killed on its cue may take that with it, and the other hosts must not then kill its successor. So a later one counts only when every validator that was up has gone past the earlier without showing it.
The test, its scenario, limits and seed are unchanged.

**Cost.** Each host with a node listens at every validator for such a fault, as it did for those of the network. A host that is starved applies the fault late, and the report says when. At first nothing failed on that: see [the sequel](late-fault-passes.md).
If another fault strikes a validator in the very slot that is skipped, the hosts still cannot tell, and the merge fails the run.

**Test.** `TestASharedCueComesAlthoughItsPartialBlockIsSkippedAndTheHostIsLate` and `TestALaterSharedCueCountsOnlyOnceNoValidatorCanHaveShownAnEarlierOne` in `internal/lab/devnet`.
