# The checker blamed the chain for a wait that keeps the first promise

> Area: tests.

**Found by** running `bench` with `scenarios/old-backups-rebooted.json` and `old-backups.json` again, after the checker had begun to hold the promised times.

**How it showed.** Both failed with "a running majority stopped finalizing" for 10 s, and about 25,000 refusals "without a fault".

**Cause.** The checker counted any validator that was up and in reach. In these scenarios 21 of 40 finalize blocks alone. Six of them then get old disks, and the other 15 are cut off.
The 25 that are in touch hold none of those blocks, so going on would undo them. They [must wait](known-majority-waits-after-stop.md), and the scenarios exist to show that they do.

**Fix.** After a reboot, a rewind, a wipe or a stop of over 15 s, a validator counts as down until the first moment at which it has enough witnesses.
The checker works that out from the faults, by the rule in [Consensus](../../docs/consensus.md#which-witnesses-can-be-believed), and does not ask the nodes. With five old disks in place of six, it excuses nothing.

That excused more than the promise does, so such a wait is [now reported as a known issue](checker-hides-known-waits.md).

**Cost.** None. The nodes are unchanged.

**Test.** `TestAMajorityCountsAsRunningAsSoonAsItHasEnoughWitnesses` and `TestTheWaitForWitnessesExcusesAHaltAndNoMore` in `internal/lab/check`.
