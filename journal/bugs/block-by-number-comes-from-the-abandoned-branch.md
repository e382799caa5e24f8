# The clients returned an undone block as final

> Area: clients.

**Found by** an independent test of the clients: `clients/block-by-number-comes-from-the-abandoned-branch`.

**How it showed.** A client that had verified a forced restart asked for a block by its number, and got that of its first node, which was abandoned.

**Cause.** A final block was taken even from a stale node. [The earlier fix](clients-follow-the-side-they-know-is-undone.md) judged a node by its epoch, and an abandoned node knows the new epoch.

**Fix.** Every block that a client gets is judged by its own header: one of an earlier epoch that lies beyond a restart's base is refused as stale. Below the base of a forced restart, a stale node's block needs a path to that base, as a receipt does.

**Cost.** A stale node's block takes one more call, for the restarts that the node has, and another for such a path. An undone block can now be read only with a bare `kestrel_block`.

**Test.** Two cases in internal/lab/retrytest/histories.txt, for both clients.
