# One validator's order let the others undo the final blocks of one that was in touch

> Area: finality.

**Found by** a reading of [an earlier fix](order-passes-over-a-validator-in-touch.md), and shown by `epochs/order-lets-others-pass-over-a-validator`. An independent test of that fix found it too: `epochs/order-makes-a-witness-for-laggards`.

**How it showed.** Of five validators two were on backups, and two were sure of their disks but far behind. The fifth had later final blocks, and was on a thin link.
One backup took an order while one laggard was absent. When that returned, the two laggards and the other backup elected one of themselves, and the chain forked.

**Cause.** The validator that took the order supported no log shorter than the fifth's. But it called its disk proven, so the other backup counted it as a witness, and asked only that a candidate cover its short log.

**Fix.** Its status now tells each peer whether the order must keep more than that peer's log. Such a peer still counts it for its fence, but not when it judges a candidate.
That stops no election that a sure majority makes possible, since that majority has the votes itself. A peer whose own log has all that must be kept counts the order as before, so it can still be the candidate.
Without a sure majority it takes all validators as witnesses, or all but one of an even number, and then every vote may be needed. There the order counts if the candidate covers every log in touch.

**Not covered.** In that last case the one that is left out may be the holder, if the voter does not hear it. A validator that was absent for the order must have returned, and half of the disks or more must be old or empty.

**Cost.** Availability: after an order, the validator with the longest log must be in touch with a majority that is sure, where the votes of unproven ones would have done.
Protocol: the flag *written off* has a meaning beside a proven disk. Earlier builds ignore it there, and keep the bug.

**Tests.** The script, and `TestAnOrderLetsNoOthersPassOverAValidatorThatIsInTouch` in `internal/protocol/consensus`. `TestAnOrderLetsAnUnprovenValidatorWithTheLongestLogLead` guards against too wide a cure.
