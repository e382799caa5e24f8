# A sliced node kept a dropped payment's verdict from a waiting till

> Area: answers.

**Found by** an independent record of clients' requests.

**How it showed.** A till waited without a cursor for a receipt that its sliced node already held. That was revoked, and the send dropped. The wait lasted its whole timeout, though the node's parents had the verdict at once.

**Cause.** The node chooses between its own slices and a parent only when a call arrives. Its slices can never say that a payment was dropped.

**Fix.** A wait that loses its receipt goes to a parent for the time that it has left, as one for a request does when its payee moves.

**Tried first.** Ending the wait at once with `unknown` was one line, but left the till to ask again for what any node should tell.

**Test.** `TestARevokedPurchaseThatExecutesInAnotherHomeIsNotCalledPending`.
