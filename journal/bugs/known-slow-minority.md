# A slow minority made the healthy majority refuse payments

> Area: load.

**Found by** [an independent check of growing networks](../checking-growth.md): `history/known-slow-minority`.

**How it showed.** With syncs of a second on three of seven validators, the other four refused 3,216 sends as `overloaded`, and accepted 2,182.

**Cause.** The chain's backlog was the one that three quarters of the validators stayed within. Refusals could not shorten it, since it did not come from the load.

**Fix.** That backlog counts only up to twice the quickest majority's. The chain still slows down for validators that are somewhat slower than the rest. The script now has no refusal.

**Cost.** Up to half of the validators, less one, can fall behind for good if their machines are much slower. They and their read nodes say that they are stale, and the chain would pause if it came to need them.
Links are still judged by three quarters of the validators.

**Test.** `TestTheChainDoesNotWaitForAMinorityThatIsMuchSlower` in `internal/protocol/health`.
