# A read node could not hand its blocks back across two changes of validators

> Area: finality.

**Found by** an independent test of lost disks: `epochs/no-handback-across-two-changes`.

**How it showed.** The surviving disk was two epochs behind. A linked read node held the whole chain, but the validators took none of it, and `disk trust` told the operators to wait for ever.

**Cause.** Runs from before the last two epochs were dropped, because retired keys could have signed them. So the first run was never taken.

**Fix.** The validator first follows such runs by their hashes to the base of the last two epochs, and remembers where each ended. It then asks for them again, and takes those that it remembers.

**Cost.** That history is sent twice, with 32 bytes of memory for each run. The messages are unchanged. Validators that have learned the later epochs still cannot go on without their bases.

**Test.** `TestOldHistoryIsTakenBackOnlyIfItLeadsToTheLastEpochs` in `internal/node/relay`.
