# A fork halted only the side that had been restarted

> Area: finality.

**Found by** an independent test of the core.

**How it showed.** Two keys of seven ran twice. The sealed side was restarted, and then the links were mended. It halted, while the other side went on and finalized the same money.

**Cause.** A node gave no evidence to one of an earlier epoch, which was to learn the later epochs first. But a node that has locked beyond a restart's base refuses that restart.

**Fix.** Such a node is given the last certificate from before the restart, which it can verify. A chain that had only gone on beyond the base still runs on, since that certificate is its own too.

**Second fix.** If both sides have restarted, each compares the other's base, and one that nobody had seen locked has no certificate. Both sides then ran on.
The earlier certificate does there too, but a call has room for one lock, and we thought that a second needed a new message. Calls repeat, though, so every other one now carries it instead.

**Cost.** One certificate in such a call. On a chain with a past restart, the other lock may come one call later.

**Test.** `TestAForkHaltsBothSidesThoughTheyHaveRestartedSince` in `internal/node/epochsync`.
