# A client that only paid or waited stayed with removed validators

> Area: clients.

The fix has been [superseded](known-new-client-believes-removed-validators.md).

**Found by** a review of [the fix for subscribers](index-ignores-a-restart-that-its-second-node-reports.md): `clients/waiting-client-ignores-a-restart`.

**How it showed.** A forced restart removed validators that ran on unaware. A wallet whose first node was one of those went on calling its payments final, although its second node had the restart.

**Cause.** Only a subscription asked its other nodes while its own answered.

**Fix.** In both libraries, a question about a payment or a balance also asks one of the other nodes for its status, in the background, and at most every 5 s.

**Cost.** A client that is in use for over 5 s comes to keep a connection to each of its nodes, and makes one more call every 5 s.

**What remains.** No answer waits for that question, so a new client, or one that was idle, can still believe the removed validators: `clients/known-new-client-believes-removed-validators`.
Closing that would make every receipt wait for the slowest node, or for a timeout while one is down. And a client that cannot reach the chosen side could still not tell.

**Test.** `TestAClientThatOnlyWaitsHearsOfARestartFromItsOtherNode`, and "a client that does not follow also hears of a restart from its other node" in the SDK.
