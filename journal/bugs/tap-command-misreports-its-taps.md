# `kestrel tap` misreported and dropped taps

> Area: clients.

**Found by** an independent test of cards and tills.

**How it showed.** A card with a budget paid a link and tapped again. The command said denied, and later expired, which means safe to pay afresh. It also left its saved taps if the new card could not sign, deleted a paid tap unreported if the timeout came with the receipt, and called a hold paid.

**Cause.** It asked about the request only after `already_paid`. And its events went through a channel that nobody read once the command had given up.

**Fix.** Every failure of a tap goes through `ResolveAttempt`. An event is printed before the till's call returns, and saved taps are finished whatever becomes of the new one.

**Cost.** A failed tap takes one more question.

**Test.** `TestTapCallsARequestPaidThoughItsSecondTapIsDeniedAndExpires`, `TestTapFinishesASavedTapThoughTheCardCannotSign` and `TestTapShowsALastEventThatComesAfterItHasGivenUp`.
