# An endpoint that named no token outlived its shop's token

> Area: index.

**Found by** a reading of [an earlier fix](readded-endpoint-still-leaks-after-withdrawal.md), which helped only a shop that added its endpoint again.

**How it showed.** An endpoint from 0.1.0 went on getting a shop's payments after the token was withdrawn.

**Cause.** 0.1.0 did not note who added an endpoint, and 0.2.0 did not mark the operator's. All of those counted as the operator's.

**Fix.** The operator's new endpoints say so in their ids. For any other without a token, the index saves the shops' tokens that cover it when it first sees it. It pauses the endpoint when one of those goes, and names it as a problem. A replay resumes it.
Counting tokens for all accounts too would have paused every older endpoint whenever one of the staff left.

**Limit.** A token that was withdrawn before the upgrade has left no trace, so its endpoint looks like the operator's. The changelog says to remove those.

**Cost.** An operator's own older endpoint is paused when that shop's token is replaced. Its messages wait.

**Test.** `TestAnEndpointThatNamesNoTokenStopsWithItsShopsToken`.
