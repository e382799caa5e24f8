# Nobody reported a fork whose shorter side had been removed on the other

> Area: finality.

**Found by** a test that draws forks from seeds, and shown on real processes by `epochs/fork-unnoticed-if-the-shorter-side-was-removed`.

**How it showed.** The sides met, and the shorter one said only that its validators had been removed. A payment that was final there was gone, and no node kept evidence.

**Cause.** A node that has not reached an epoch's base cannot compare it, and takes the epoch. It would find the conflict on a link, but without a seat it has none.

**Fix.** In each call, a validator proves its own chain to a known node that is in its epoch and lacks the base. That node halts on a conflict, and sends the evidence back.

**Cost.** One lock proof in each such call. It is verified only if it conflicts.

**Test.** `TestOfTwoSidesThatHaveMetAtMostOneRunsOn` in `internal/node/epochsync`.
