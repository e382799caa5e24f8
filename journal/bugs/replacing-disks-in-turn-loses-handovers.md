# Replacing all disks in turn lost old handovers

> Area: halts.

**Found by** an independent test of the core.

**How it showed.** After 62 epochs and two retired keys, the disks of four validators were replaced one by one, with every check of the manual. Each passed while it still lacked about 30 handovers. After the last, nobody had them, and sealing stopped.

**Cause.** An empty disk asked for eight handovers at a time, and backed off to 2 s although every answer brought some. No check counted them.

**Fix.** It asks again within 250 ms after any progress. `kestrel_missing_blocks` stays above 0 while it lacks an earlier epoch's handover, until it has asked in vain for 10 s.

**Cost.** Where no validator has a handover, that metric takes 10 s longer to reach 0 after a start. The only holder of one must not be down for all of those 10 s.

**Test.** `TestAnEmptyDiskFetchesAllHandoversAndSaysSoMeanwhile` in `internal/protocol/seal`.
