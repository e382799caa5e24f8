# Votes of the running chain passed for the beginning of a restart that was held back

**Found by** reading [an earlier fix](held-back-restart-stops-a-chain-that-reached-its-epoch.md), and shown by `epochs/running-chains-votes-begin-a-held-back-restart`.

**How it showed.** A restart that kept two validators came too late. The chain reached its epoch's number, and those two voted there. A stranger gave the restart to a validator that was cut off, with their votes from the latest certificate. It called itself abandoned.

**Cause.** A vote names an epoch's number, but no branch. The node ruled out only the certificates that it had locked itself.

**Fix.** Votes that the node's own epoch could have cast show a beginning only if it has locked something else at that seq. The number of votes plays no part, since anyone can leave some out.
That alone would let a chain run on beside a true restart whose latest lock is always ahead of its own. So a node now saves its first certificate after a restart, and keeps showing that one.

**Still open** for a node or a client that has yet to hear of the running chain's epoch. In one history the restart has begun, and its validators have signed that ballot. In the other they signed it on the running chain. It is shown the same bytes, and in the first it must follow.
Only other bytes would cure that: votes that name the act which began their epoch. That changes every certificate and both clients, and we have not tried it. Overruling the restart prevents it.

**Cost.** If the restarted side runs an earlier build, which shows its latest lock, the other side stops only while it is not the shorter one, or once one of them has changed those keys.

**Test.** `TestVotesOfTheRunningChainShowNoBeginningOfARestartWithTheSameKeys` in `internal/state/replica`.
