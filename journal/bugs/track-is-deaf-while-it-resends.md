# Track showed a revoked payment as paid for as long as its signer took

> Area: clients.

**Found by** an independent test of the clients: `leads-clients/track-is-deaf-while-it-resends`.

**How it showed.** The signer waited for a person, and the revocation came seconds after a node had it.

**Cause.** When a node called the purchase pending, `Track` signed it again before it asked again, although a receipt was still on show.

**Fix.** While a receipt is on show, both clients only ask. They send again after its revocation.

**Cost.** None.

**Test.** `TestTrackDoesNotTakeANodeThatIsBehindForARevocation`, which relied on that resend and now forbids it, and "track sends nothing while a receipt is on show" in the SDK.
