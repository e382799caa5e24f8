# A node that has just loaded a snapshot calls a final transfer unknown

> Area: answers.

This has [since been mended](../cannot-know-is-not-no.md).

**Found by** that script, in a run of all scripts on a busy machine: one of 22,199 answers and events.

**How it shows.** Three seconds after a validator had started on an empty disk, `eth_getTransactionByHash` gave `null` there for a transfer that had been locked over a second earlier. The script reported no wrong nonce or balance.

**Cause,** by the timing and the code. The node was current from a snapshot, and had yet to fetch the receipts before it. A transfer outside a node's history is `null`, as [the documents say](../../docs/ethereum.md).

**Why it stays.** A hash does not say how old its transfer is, so such a node holds the same for an old one as for one that has yet to arrive. Wallets poll for the latter, and need `null`.
An error in its place would break them at every node that prunes. A node could refuse only while it is still fetching history, but that would merely move the edge, and has not been tried.
