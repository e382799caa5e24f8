# A read node stayed with a stale validator that kept up

> Area: halts.

**Found by** an independent check of clients' histories: `history/read-node-stays-with-stale-validator`.

**How it showed.** One validator's syncs took 1.5 s. The read node that followed it was stale in 15 of 15 seconds, although its two other seeds were current.

**Cause.** Such a validator calls itself stale, so its statuses vouch for nothing. But it still relays each partial block in time, which needs no sync.
Only the upstream's word makes a read node current, and every rule for leaving an upstream needed another neighbour to be ahead or nearer.

**Fix.** A node also leaves an upstream whose word has run out while another neighbour's has not, after a second of that. Shorter spells add up, and each read node above it adds 200 ms, so that one move cures a subtree.
A race between two that keep up is never won by the one whose word has run out.

**Cost.** The node is still stale for about a second, or for up to two if it is deep in the tree and those above it cannot move. The move may take a place in its new upstream's reserve.

**Tests.** `TestReadersLeaveAValidatorThatKeepsUpButIsStale` and `TestReadersLeaveAValidatorThatIsStaleByFits` in `internal/protocol/tree`.
