# After an adoption, `hold.expired` came again with its old id and other figures

> Area: index.

**Found by** an independent test of the clients, by reading.

**How it showed.** If a successor left out a partial capture and the hold's expiry, the index announced the expiry again with the right figures. A shop would ignore that as a repeat.

**Cause.** The id named only the endpoint, the type and the hold.

**Fix.** It also names the amount captured, if any.

**Cost.** If a backup of 0.2.0 is restored, an expiry of a partly captured hold that 0.2.0 has sent comes again under a new id. If 0.2.0 has sent it and all the captures are lost, the id stays.

**Test.** `TestAnExpiryKeepsItsIDOnlyWithItsFigures`.
