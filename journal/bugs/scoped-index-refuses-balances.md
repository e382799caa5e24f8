# An index of some accounts refused every final balance

> Area: index.

**Found by** an independent test of the clients and connectors (`clients/scoped-index-refuses-balances`).

**How it showed.** On a healthy chain, 50 of 50 final balances and 10 of 50 others were refused as `behind`.

**Cause.** A new check wants the node's answer to be about a partial block that the index holds. Such an index had already deleted that one.

**Fix.** It keeps the last 100 final partial blocks, whatever they hold, and leaves the empty blocks among them out of its lists.

**Cost.** None.

**Test.** `TestAnIndexOfOneAccountKnowsItsBlocksAndItsBalance`.
