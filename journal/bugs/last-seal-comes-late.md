# A validator that returned as sealing paused got the last seal late

> Area: halts.

**Found by** an independent test of the core.

**How it showed.** It showed an older seal for about 10 s, although it was current.

**Cause.** Its peers passed their seal round only once 16 blocks were unsealed.

**Fix.** They begin as soon as sealing counts as paused, after four.

**Cost.** One more message every two seconds from each validator, early in a pause.

**Test.** `TestAValidatorGetsTheLastSealAsSoonAsSealingCountsAsPaused`.
