# Validators that were far apart deposed most new proposers

> Area: halts.

**Found by** the simulator, while we measured [another fix](longer-route-refuses-a-light-load.md). `history/far-validators-depose-each-successor` shows it on real processes.

**How it showed.** Five validators had round trips of 250 ms, 100 payments a second, and no fault. In 16 s, 150 verdicts were late, one took 3 s, and 45% of the sends were refused as `cut_off`.

**Cause.** After voting for a successor, a validator hears no entry for a round trip. The timeout for progress was 230 ms at any distance, so the voters gave up just before the first entry came. Only jitter, which lengthens the timeout, hid that.

**Fix.** The timeout grows by whatever the round trip to a majority takes beyond 150 ms. An unsteady network already gets 500 ms more, and gets no more than that. In the same run nothing was then late or refused.

**Cost.** Among such validators, a proposer that runs but makes no progress is replaced that much later. Nothing changes for round trips under 150 ms.

**Test.** `TestValidatorsThatAreFarApartDoNotDeposeEachSuccessor` in `internal/lab/sim`.
