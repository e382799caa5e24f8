# Replacing the validators by the runbook lost the old final blocks

> Area: storage.

**Found by** independent tests of the operator's tools and of epochs: `operator/removed-validators-take-history` and `epochs/replacing-validators-loses-history`.

**How it showed.** Three founders were replaced with no fault, each step waiting for `kestrel status`. Afterwards no validator had the first blocks, and none could fetch them.

**Cause.** A newcomer is current after a snapshot, long before it has the history. Nothing knew who held which blocks, and a removed validator has no link over which to give them.

**Fix.** Validators tell each other every second from which block on they hold the receipts and the signed payments. A lane refuses an act that removes a validator unless one that stays holds all that it keeps.
If the removed one is silent, one that stays must lack nothing. And a removed validator now answers the backfill during the calls that it makes to the others.

**Cost.** A removal can have to wait for a newcomer's backfill. `--allow-halt` overrides the check, and a restart of the chain has none: the removed validators must then keep running until they have handed over. There is one more message between validators.

**Test.** `TestNoActRemovesTheLastHolderOfABlock` and `TestARemovedValidatorHandsOverTheHistoryThatOnlyItHolds` in `internal/node/validator`, and `TestAValidatorMayLeaveOnlyOnceAnotherHoldsItsHistory` in `internal/node/backfill`.
