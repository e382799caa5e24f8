# An index with `--skip-past` said that earlier payments do not exist

> Area: index.

**Found by** an independent test of the index.

**How it showed.** Look-ups of an earlier payment, hold or block gave `not_found`, and a search by reference an empty list.

**Cause.** The guard knew only of drops, and not of where the index began.

**Fix.** Look-ups and histories check both. Any block that the chain has reached and the index lacks is `not_held`, whatever the reason.

**Cost.** A history whose `from` is before `as_of.since` is refused, as after a drop.

**Test.** `TestWhatAnIndexHasSkippedIsNotHeld`.
