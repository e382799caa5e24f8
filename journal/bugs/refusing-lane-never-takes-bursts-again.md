# After one large burst, a lane refused ordinary bursts for as long as they came

> Area: load.

**Found by** an independent check of clients' histories: `history/refusing-lane-never-takes-bursts-again`.

**How it showed.** A gateway sent 500 payments to one lane every 700 ms, and all were accepted. After one burst of 4,000, about 300 of each 500 were refused, and a sixth of the lane's shoppers, without end.

**Cause.** [The window](burst-accepted-and-dropped.md) forgets within 400 ms, so each burst meets about 200, and the rest is held while it opens. But a lane that refuses holds nothing, and each refusal kept it refusing for another second.

**Fix.** A refusal for a full window keeps the lane refusing for only 250 ms. Bursts that come closer together than that make the window grow, and those further apart are held again.

**Cost.** After an overload that only the window has met, the lane may go back to holding sooner, so a later refusal takes 500 ms instead of none.

**Test.** `TestRefusalsOfOneLargeBurstDoNotSpreadToLaterOnesThatFit` in `internal/protocol/admission`.
