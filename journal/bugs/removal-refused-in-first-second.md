# A removal in a chain's first second was refused as losing history

> Area: storage.

**Found by** a run of `epochs/lane-dead-after-stand-in`, whose set-up it broke. `operator/removal-refused-in-first-second` shows it.

**How it showed.** With no fault, an act was refused with `it could lose history`.

**Cause.** A validator did not count as a holder while its report named no final block. Reports are up to a second old, so just after the chain had begun none counted.

**Fix.** That rule is gone. The one that remains, that a holder is at most 20 blocks behind, already leaves out an empty disk on any older chain.

**Cost.** None.

**Test.** `TestAValidatorCanBeRemovedInAChainsFirstSecond` in `internal/node/validator`.
