# A majority that ran across a cut link never resumed after a restart

> Area: halts.

**Found by** an independent test of the core.

**How it showed.** Of five validators with anchors, two were down, and one of the others alone heard the remaining two. The chain ran. After the three had lost power, it stood until the link was mended.

**Cause.** A validator that hears no majority took its fence from its own disk only beside a peer that votes. That peer had its fence, but could rejoin only by an election that needed the others' votes.

**Fix.** A peer that has its fence and hears a majority is enough. The fence's safety never rested on that peer, but on the anchor and the bound on unsynced rounds.

**Cost.** None. Such a restart takes two seconds longer than one with all links.

**Test.** `TestAMajorityWithAnchorsRestartsAcrossACutLink` in `internal/protocol/consensus`.
