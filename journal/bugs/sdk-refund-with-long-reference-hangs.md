# The SDK's refund never returned if its reference was too long

> Area: clients.

**Found by** an independent test of the clients: `clients/sdk-refund-with-long-reference-hangs`.

**How it showed.** It retried for ever, and marked healthy nodes as silent.

**Cause.** A refund's id leaves out the reference, so nothing encoded that before the signing, where the error passed for a node's failure.

**Fix.** `refund` checks the reference first. `pay` and `track` check all of a purchase's terms first, in Go too.

**Cost.** None.

**Test.** "a reference that cannot be sent is refused at once" in the SDK, and `TestAPurchaseWithBadTermsIsNeitherSignedNorSent`.
