# After a restart, subscribers and the index were told that undone payments were final

> Area: finality.

**Found by** independent tests of the index and the clients: `index/abandoned-rows-become-final`, `leads-clients/subscribers-get-final-for-undone-payments` and `clients/conflict-missed-at-a-node-from-a-snapshot`.

**How it showed.** A subscriber had been told of locks that a restart undid. The restarted chain closed a block within that range, and the subscriber got `final` for it. At a node that began from a snapshot it got a mere gap.

**Cause.** The node compared the cursor's hash only once its own chain was as long, and only if it had the hash. It asked whether a restart had undone the cursor only when it had nothing else to say.

**Fix.** A `final` event waits until the node has shown the cursor's latest locked partial block, with the same hash. And the stream asks first whether any restart since the cursor's epoch has undone it.

**Cost.** A subscriber that moves to a node which is behind it gets a pending `final` only once that node has caught up.

**Test.** `TestASubscriberOfAnUndoneBranchIsNotToldThatItIsFinal` and `TestFollowReportsARestartThoughTheNodeBeganFromASnapshot`.
