# A witness that lost its disk forgot that a validator had moved

> Area: finality.

**Found by** a review of rejoining, and shown on real processes by `epochs/moved-and-back-past-an-emptied-witness`.

**How it showed.** One validator of five ran on another host for a few seconds. One of its three witnesses got a new disk meanwhile. Back on its first host, it undid a final payment with that one and the fifth.

**Cause.** A validator that rejoined got the log back, but not the incarnations that it had saved. So those who knew of the move were no longer more than a minority.

**Fix.** A witness's receipt to a new incarnation lists the incarnations that it knows. The validator saves those that are later than its own, for the seats that it does not hear itself. Its witnesses include one of the stand-in's.

**Cost.** Protocol: a status to a validator that has yet to rejoin has up to 11 more bytes for each seat.

**Test.** `TestAWitnessThatLosesItsDiskIsToldOfTheStandInAgain` in `internal/protocol/consensus`.
