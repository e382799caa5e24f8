# `resume` came before the read node's proof

> Area: finality.

**Found by** an independent test of the fixes.

**How it showed.** A script started three restored validators and resumed them at once. They forked from their running read node.

**Cause.** Nothing made the order wait until a read node had dialled again.

**Fix.** The command's order holds only five seconds after the last validator's start, and a read node proves its lock on the first ping of a link. The manual asks for `--at-least` after every restore, since a read node may be slower, or follow another.

**Cost.** Up to five seconds for each `resume`.

**Test.** `TestAnOrderLeavesTheReadNodesTimeToReachTheLastValidator`.
