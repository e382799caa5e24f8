# With the index down, one node called an open hold closed

> Area: clients.

**Found by** an independent test of the clients' fixes.

**How it showed.** The first of three nodes hid a hold's record, and no index answered. Every capture said that the hold had closed.

**Cause.** The other nodes were asked if the index lacked the hold or called it open, but not if it failed.

**Fix.** They are asked then too.

**Cost.** Without an index in reach, word that a hold is closed takes two nodes.

**Test.** `TestAnIndexThatFailsDoesNotSecondAClosure`, and its like in the SDK.
