# Validators that were far apart kept their lanes closed

> Area: load.

**Found by** an independent check of clients' histories. When all routes grew by 150 ms each way, a third of the sends were refused at 300 payments a second.

**Cause.** A handover takes two round trips, which was then more than a slot. So each lock came over 900 ms after it was due, and a lane closes at that age.

**Fix.** While a round trip to a majority takes over 250 ms, the proposer keeps its term, as it does on slow disks. [The figures](../overloads-that-end.md#a-longer-route) show no refusal on real processes.

**Cost.** Such a network has one proposer until that fails, stalls or a validator rejoins. A jump of 200 ms drops some payments that were refused before.

**Test.** `TestWhatBrakingCannotHelpGetsHardlyAPaymentRefused`.
