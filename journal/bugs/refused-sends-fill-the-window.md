# Sends that took no place filled the window, and the lane refused its shoppers

> Area: load.

**Found by** an independent check of clients' histories: `history/refused-sends-fill-the-window`.

**How it showed.** A stranger with no account sent one well-signed purchase, whose expiry was too far off, 20,000 times a second. The lane refused a third of its other payments, with processors to spare.

**Cause.** A payment has room in [the window](burst-accepted-and-dropped.md) while it is checked. The room that it gave back was handed on only at the next observation, so the door passed 200 in 20 ms, and all others waited behind them.

**Fix.** `Door.Answer` gives that room to the first held payment at once.

**Cost.** None that was measured. Such sends still take room while they are checked, so a flood that outruns the checks still makes the lane refuse.

**Test.** `TestRoomThatAPaymentGivesBackGoesToTheNextAtOnce` in `internal/protocol/admission`.
