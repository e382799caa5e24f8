# With slow syncs, healthy proposers were deposed without end

> Area: load.

**Found by** an independent test of disk faults: `disks/slow-syncs-depose-proposers`.

**How it showed.** With syncs of 250 ms there were 30 failovers in 20 s, accepted purchases were dropped, and verdicts were late.

**Cause.** A handover needs the successor's sync and then the voters', and the timeout for progress had no room for them.

**Fix.** The timeout grows by four times as much as the majority's syncs take beyond 100 ms. That ends the failovers.
It did not make a handover quicker: at 250 ms one outlasts a slot, so the slowest verdict in the script took 1,491 ms in one run and 1,599 ms in another, against a promise of 1,500.
So now a proposer names itself and keeps its term while the majority's commits wait over 200 ms, unless a validator is rejoining.

**Cost.** Availability: on slow disks a proposer that is stuck but running is noticed later, by at most 3.6 s. A dead or silent one is noticed as before.
Proposers do not rotate while the disks are that slow. Overloaded disks no longer stand idle at each handover: in 100 seeds of `overload-disks` they carried 97% of their speed, where it was 89.

**Test.** `TestSlowSyncsDeposeNobody`, `TestVerdictsComeInTimeOnSlowDisks` and `TestAProposerThatStaysMakesWayForARejoinAndOnceTheDisksAreQuick` in `internal/protocol/consensus`.
