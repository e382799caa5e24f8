# An endpoint that was added again with a token went on after the token's withdrawal

> Area: index.

**Found by** an independent test of upgrades.

**How it showed.** A shop followed step 6 of the upgrade to 0.2.0. Every message then came twice, and went on coming after its token was withdrawn.

**Cause.** The older endpoint, which names no token, stayed beside the new one.

**Fix.** The new one replaces an endpoint without a token that has the same account, URL and level. It takes over its messages and backlog, which a removal would have lost.

**Cost.** None that is known. It was not timed.

**Test.** `TestAnEndpointThatIsAddedAgainWithATokenTakesOverWhatItIsOwed`.
