# Votes of the running chain passed for the beginning of a restart that was held back

> Area: finality.

**Partly open,** for chains in version 1 of the protocol: see [the known issues](../../docs/known-issues.md#halts).

**Found by** reading [an earlier fix](held-back-restart-stops-a-chain-that-reached-its-epoch.md), and shown by `epochs/running-chains-votes-begin-a-held-back-restart`.

**How it showed.** A restart that kept two validators came too late. The chain reached its epoch's number, and those two voted there. A stranger gave the restart to a validator that was cut off, with their votes from the latest certificate. It called itself abandoned.

**Cause.** A vote names an epoch's number, but no branch. The node ruled out only the certificates that it had locked itself.

**Fix.** Votes that the node's own epoch could have cast show a beginning only if it has locked something else at that seq. The number of votes plays no part, since anyone can leave some out.
That alone would let a chain run on beside a true restart whose latest lock is always ahead of its own. So a node now saves its first certificate after a restart, and keeps showing that one.

That left a node or a client that has yet to hear of the running chain's epoch. In one history the restart has begun, and its validators have signed that ballot. In the other they signed it on the running chain. It is shown the same bytes, and in the first it must follow.
Only other bytes cure that. So in **version 2 of the protocol,** a vote in an epoch that a restart began signs that act's digest in place of the chain id.
Votes of other epochs are as before, so no old proof changes, and neither does the way in which the sides of a fork compare their locks.

A draft keeps the chain's version, and does not choose the new one. An earlier build cannot verify such a beginning, so a removed validator that runs one would not stop, and its clients would go on believing it. That is worse than this bug.
An ordinary act makes the switch only once most validators have the build, and stops the rest.

We also considered demanding the epoch's first header with the certificate. Earlier builds send none, so a stranger could pose as one of them.

**Cost.** A side that is the shorter one [needs a voter's word](shorter-side-runs-on-beside-a-restart-with-its-epoch.md) if the restarted side runs an earlier build, which shows its latest lock.
Earlier nodes stop at the switch to version 2. Earlier clients are [now refused](old-wallet-believes-removed-validators-in-version-2.md) from then on.

**Test.** `TestOnlyARestartsOwnVotesShowThatItHasBegun`.
`epochs/known-version-1-votes-stop-a-laggard` is the same script in version 1.
