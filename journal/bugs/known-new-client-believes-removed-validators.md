# A new client believed removed validators

> Area: clients.

**Found by** a review of [an earlier fix](waiting-client-ignores-a-restart.md), which left it open: `clients/known-new-client-believes-removed-validators`.

**How it showed.** A forced restart removed validators that ran on unaware. `kestrel receipt` listed one of those first, and the restarted one second. It called a payment final that the chosen chain never had.

**Cause.** A client asked one other node every 5 s, beginning 5 s after it had connected, and no answer waited for that.

**Fix.** In both libraries a client asks all its nodes at once, and says nothing irrevocable until a recent round has ended. A payment forgets what it was told before a restart, and is sent again.
A new client can now hear of a restart before it has verified any lock. So before it follows an ordinary restart, it asks its other nodes for their latest locks, which may disprove that.

**Cost.** Every client in use has a connection to each of its nodes, and asks each once in 5 s. The first locked or final answer of a new client, or of one that was idle for 2 to 7 s, waits for the slowest node, and for 1 s if one is silent.
A tap at `provisional` does not wait, but is told "provisional" in that time even if the payment is locked.

**What remains.** A client cannot tell a node that has the restart and does not answer from one that is down, and must not wait for ever for that: `clients/known-client-cannot-reach-the-restart`.
A round counts for 7 s, because otherwise every receipt would wait for the slowest node.

**Test.** Those in `client/canvass_test.go`, and six recorded cases in `histories.txt`, for both libraries.
