# A validator fetched nothing for three seconds after its link had recovered

> Area: load.

**Found by** the simulator, in seed 9 of the weather `thin`.

**How it showed.** The lane answered `cut_off` for 3.8 s after the recovery. Catching up took only the last second of that.

**Cause.** On the thin link, a neighbour's answer had held up its statuses, so the validator had left it for dead. The answer came and was taken, but the neighbour still counted as failed.
A validator does not ask such a neighbour, and waits up to 3.3 s for its site before it asks anyone farther away.

**Fix.** A source whose late answer is taken no longer counts as failed.

**Cost.** None.

**Test.** `TestASourceThatAnswersLateIsAskedFirstAgain` in internal/protocol/catchup.
