# A change of validators was drafted from the epoch of the first node to answer

> Area: clients.

**Found by** `TestAChangeIsDraftedFromTheLatestEpochThatAnyNodeKnows`, which failed once on a starved machine.

**How it showed.** With one node in epoch 1 and another still in epoch 0, the draft was to begin epoch 1.

**Cause.** The command put the node with the latest epoch first. But a client gives its first node only a head start, and takes the committee from whichever answers.

**Fix.** The committee comes only from the nodes that have reported the latest epoch.

**Cost.** None.

**Test.** The same, which is now on the virtual clock, where the node that is ahead takes a second to connect.
