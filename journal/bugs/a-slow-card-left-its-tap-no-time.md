# A slow card left its tap no time

> Area: clients.

**Found by** an independent test of the cards.

**How it showed.** A card took 18 s to sign, and the till took its tap for a request that had expired. With a second left instead, a revoked 'paid' could not have been sent again.

**Cause.** All three tills checked that 15 s were left only before they spoke to the card.

**Fix.** They check the purchase again once the card has signed.

**Cost.** Such a customer taps again, at a new request.

**Tests.** `TestATillTakesNoTapThatItCouldNotGetPaid`, and its like in `card.test.ts` and Java's `DevnetTest`.
