# A new endpoint was told of earlier payments

> Area: index.

**Found by** an independent test of the index (`index/new-endpoint-hears-earlier-payments`).

**How it showed.** An endpoint that was added while the index's node was down got every payment since the outage began.

**Cause.** The index took the last lock that it had ever heard of for the present.

**Fix.** Adding an endpoint waits for a current node to answer a question that was asked after the call began. If none does within 5 s, the answer is `behind`.

**Cost.** The call takes up to 100 ms and a round trip longer.

**Test.** `TestAnEndpointCannotBeAddedWhileNoNodeSaysWhereTheChainIs`.
