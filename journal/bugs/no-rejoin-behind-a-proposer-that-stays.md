# On slow disks, a validator that was cut off from the proposer alone never rejoined

> Area: halts.

**Found by** an independent check of clients' histories: `history/no-rejoin-behind-a-proposer-that-stays`.

**How it showed.** Five validators had syncs of 250 ms. One restarted while its link to the proposer was cut. 20 s later it was still catching up, although it was in touch with a majority and the chain ran.

**Cause.** A validator that starts needs an entry from two rounds on. [The proposer keeps its term](slow-syncs-depose-proposers.md) on slow disks, and made way only for a rejoining validator that it heard itself.

**Fix.** A status says whether a live peer of its sender has found its fence and has yet to rejoin. The proposer hands over for that too.
A validator with a fence is in touch with a majority, and so is the proposer, so some validator hears both.

**Cost.** A flag in the status, and so version 12 of the protocol between validators. The handovers make verdicts late on slow disks, as those for any other rejoin do.

**Test.** `TestAProposerThatStaysMakesWayForARejoinThatItDoesNotHear` in `internal/protocol/consensus`.
