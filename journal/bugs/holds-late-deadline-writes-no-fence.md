# A hold with a late deadline wrote no fence

> Area: ledger.

**Found by** an independent test of the ledger's rules.

**How it showed.** A wallet that makes its own attempts withdrew a hold at a printed code, by one whose deadline had passed. That was declined as `hold_closed`, and the earlier attempt then reserved the money.

**Cause.** The ledger looks at the deadline before the fence, and `hold_closed` puts up none. The document said that the fence comes first.

**Fix.** Lanes refuse a hold that names a fence as `malformed`, unless it outlasts its purchase. That needs no state and no clock, and the libraries' holds all do. The document gives the true order.

**Cost.** A wallet's own fenced hold cannot end before its purchase expires, as was already so for requests.

**Test.** `TestTheRestrictionsOnEveryKindOfPayment` and `TestALaneRefusesWhatIsRestrictedByEitherWay`.

**In the ledger.** From [version 6](../version-6.md) such a hold is void, whichever lane passes it: `TestWhatVersion6Changes`.
