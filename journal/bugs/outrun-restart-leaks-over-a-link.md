# A restart that the chain had outrun leaked over a link, and stopped that chain

> Area: finality.

**Found by** an independent test of the epochs: `epochs/outrun-restart-leaks-over-a-link`.

**How it showed.** A late restart gave a running validator's seat to another key, and was submitted again. A holder that refused to begin it passed it to that validator, over their old link. No chain ran after that.

**Cause.** Only the calls asked whether a restart was outrun. Proofs also travel over links.

**Fix.** Links follow the same two rules. A validator that knows its restart to be outrun does not pass it on. One whose own chain has gone on ignores a restart from a peer that has locked nothing in it.

**Cost.** None.

**Test.** `TestARestartThatTheChainHasOutrunDoesNotSpreadOverALink` in `internal/protocol/consensus`.
