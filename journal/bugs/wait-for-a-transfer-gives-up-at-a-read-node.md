# A wait for an Ethereum transfer failed at once at a node that had pruned

> Area: clients.

**Found by** an independent test of the clients: `clients/wait-for-a-transfer-gives-up-at-a-read-node`.

**How it showed.** `Await` and `wait` ended as `pruned` within milliseconds, for transfers that were paid a moment later.

**Cause.** A transfer never expires, so a node without the whole history calls every unseen one `pruned`. The clients took that to mean that waiting could not help.

**Fix.** For an id without an expiry, both clients go on asking their nodes in turn until the context ends.

**Cost.** A wait for a transfer that really has been pruned everywhere lasts until its context ends. Such a node does not hold the question, so the receipt may come one pause late, which is at most 600 ms.

**Test.** "A transfer may still come to a node that has pruned", in [`histories.txt`](../../internal/lab/retrytest/histories.txt), which both clients are tested against.
