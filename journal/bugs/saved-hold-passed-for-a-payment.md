# A saved hold passed for a plain payment

> Area: clients.

**Found by** an independent test of the clients.

**How it showed.** `pay --to X --amount 5 --purchase FILE` exited with 0 although the file had a hold.

**Cause.** A flag that was left out matched any terms.

**Fix.** A command with a payee and an amount must also state the saved purchase's hold and parts. A saved hold of another length is refused too.

**Cost.** None.

**Test.** `TestASavedHoldOrSplitDoesNotPassForAPlainPayment` in `internal/cli`.
