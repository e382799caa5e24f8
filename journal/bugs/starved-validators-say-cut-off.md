# Validators that had only been starved refused as `cut_off`

> Area: answers.

**Found by** tests that failed now and then on a busy machine. `history/starved-validators-say-cut-off` shows it at will.

**How it showed.** After all five validators had stood still for 350 ms, 8 sends were refused as `cut_off`, and after 700 ms, 140. No link had failed.

**Cause.** A validator that wakes takes its peers for silent, its last sub-blocks for lost, and its lock for stale. It held payments for 150 ms, which is too short to hear everybody and lock again.
The time in which it stood still also counted towards each held payment's wait. And a payment whose lane closed during its signature check was refused without being held at all.

**Fix.** A lane that was in touch before a stall of 0.1 to 1 s has 500 ms to get in touch again. A payment that finds the lane closed after its check is treated like one that has just arrived.

**Cost.** A validator that stalls and is then really cut off says so up to 350 ms later. One that kept running while a majority stalled still says `cut_off` after 150 ms, which is true.

**Test.** `TestALaneThatGotNoProcessorForAMomentWaitsLongerBeforeItSaysCutOff` and `TestAPaymentWhoseLaneClosesForAMomentDuringItsCheckIsHeld` in `internal/protocol/admission`.
