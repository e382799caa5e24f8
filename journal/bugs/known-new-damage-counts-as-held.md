# A removal relied on a holder whose damage had not been read yet

> Area: storage.

**Found by** an independent test of [the scrub](unread-damage-goes-unseen.md): `operator/known-new-damage-counts-as-held`.

**How it showed.** The same signed payments were damaged under both validators that stayed. The only sound holder was removed before either had read that place again.

**Cause.** A validator's word on what it holds rested on its latest scrub, however long before the act that had read a row.

**Fix.** A lane that gets such an act asks those that stay to read everything back. Only a validator whose scrub began after that, and has ended, counts as a holder. So damage that is there when the act is first submitted never counts as held.
The lane holds the act for up to 400 ms, which is enough for a short history. Then it refuses it as `overloaded`, and `act submit` tries again until its timeout.

**Cost.** Availability: every removal waits for up to two rounds of reading, at a fifth of the disk's time. With terabytes that is hours, also for a dead or hostile validator, unless the act gives up the history. No long history was measured.
The request looks like one for a seq that nobody has, so an earlier build answers it at once, and counts as it did before.

**What is left.** Damage that arises during the removal, or that a cache hides, is found only later. That is no different from a disk that fails just after the removal. Pruning [has its own reading](../giving-up-a-copy.md), which is at most three minutes old.

**Test.** `TestARemovalDoesNotRelyOnAScrubFromBeforeTheAct` and `TestAValidatorThatCannotReadBackDoesNotHoldUpARemoval` in `internal/node/backfill`.
