# A lane took a newcomer for ready on its predecessor's last status

> Area: halts.

**Found by** the simulator, in seed 155 of `storm-hasty-changes`, once [the deletion of restarts](../deleting-restarts.md) had changed its draws.

**How it showed.** One act gave seat 1 of three to a new validator, and the next did the same for seat 2, a moment later. The lane took that act, and the chain needed a cold start.

**Cause.** A lane keeps the last status of each seat. That of the removed validator was still fresh, and said that it voted.

**Fix.** A status makes a seat ready only if it is of an epoch in which the seat had its present key.

**Cost.** None measured.

**Test.** `TestTheStatusOfASeatsLastValidatorDoesNotMakeItsNextOneReady`.
