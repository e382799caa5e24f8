# A cold start without one validator could keep beginning its wait again

> Area: halts.

**Found by** an independent test of [the fix that caused it](known-live-snapshots-resume-chain-past-a-read-node.md), as a lead. It has no script, because it shows clearly only on starved processors.

**How it showed.** With 39 of 40 validators back after a reboot, on a starved machine, the chain resumed after 13 s to over 70 s. Before that fix it had taken 10 and 13 s.

**Cause,** by reading. Once enough validators had answered, none was named as absent any more. So the one that was down counted as just met, and the disk as empty again, until too few answered.

**Fix.** A validator that is not in touch is always absent. With eight cores, three such starts took 8.6 to 9.6 s, against 8.9 to 12.3 s before.

**Cost.** None.

**Test.** `TestAValidatorThatIsDownHasNotJustBeenMet` in `internal/node/validator`, which tests the rule alone.
