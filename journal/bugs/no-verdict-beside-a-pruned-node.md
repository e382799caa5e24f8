# An unpaid purchase stayed undecided beside a node with a short history

> Area: clients.

**Found by** an independent test of the clients: `clients/no-verdict-beside-a-pruned-node`.

**How it showed.** A wallet listed a read node and an archive, and paid an old purchase again that had never executed. Every try ended as `pruned`, although the archive said `expired`.

**Cause.** The client wants `expired` twice, and counted the first as a failure. The read node's `pruned` then completed a lap, which ended the call.

**Fix.** [Each node's word is kept](reset-though-a-node-has-the-history.md), so the archive is asked again.

**Cost.** None.

**Test.** "A short history does not hide an expiry", in [`histories.txt`](../../internal/lab/retrytest/histories.txt), which both clients are tested against.
