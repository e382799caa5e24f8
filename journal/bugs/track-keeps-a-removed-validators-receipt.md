# A till showed a removed validator's receipt until the expiry

> Area: clients.

**Found by** an independent test of [a fix](known-new-client-believes-removed-validators.md): `clients/track-keeps-a-removed-validators-receipt`.

**How it showed.** A new wallet got a provisional receipt from a removed validator, and learned of the restart half a second later. It showed "paid" for 20 s, and never paid on the chosen chain.

**Cause.** Only a node could take a receipt back, and the chosen one had not yet reached that seq. A wallet sends nothing while a receipt is on show.

**Fix.** On learning of a restart, both libraries take back the receipt that they last yielded if the restart has undone it, and pay again.

**Cost.** `Track` can now take back a locked receipt, but only after a forced restart.

**Test.** `TestTrackTakesBackARemovedValidatorsReceiptAndPaysAgain`, and "track takes back a receipt as soon as it knows that a restart has undone it" in the SDK.
