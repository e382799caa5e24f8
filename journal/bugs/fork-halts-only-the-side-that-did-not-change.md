# Any change of validators kept one side of a fork from halting

> Area: finality.

**Found by** the project's own reviews, and shown by `epochs/fork-halts-only-the-side-that-did-not-change`.

**How it showed.** One side of a fork gave a validator an address before the sides met. It reported the fork and ran on, although the keys that had voted on the other side were still a majority of its own.

**Cause.** Evidence counted as the work of retired keys if its epoch had ended, whichever keys that had retired.

**Fix.** It goes by the keys. Evidence halts a node if its voters are a majority of every committee since, with no restart in between. A proof of the node's own chain needs no such voters.

The rest cannot be fixed: `epochs/known-fork-by-retired-keys-halts-one-side`. In one history the other side was real, and its majority needed a key that this side has since retired, or is a minority of its larger committee.
In another, nothing was lost: a thief has that discarded key, or a minority was restored from old images. This side is shown the same certificate in both. In the second, promise 1 says that it must keep finalizing.
The other side stops in both, so only one chain runs.

**Cost.** Such a fork now needs settling, like one within an epoch. Its evidence halts a new validator that lacks the setting, until its voters are no majority.

**Test.** `TestAnEarlierEpochsForkHaltsASideInWhichItsVotersAreStillAMajority` in `internal/node/epochsync`.
