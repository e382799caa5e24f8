# The validators halted on a fork, and their read nodes did not

> Area: finality.

**Found by** an independent test of the epochs: `epochs/read-nodes-do-not-halt-if-both-sides-changed`.

**How it showed.** Both sides of a fork had replaced a key. The read nodes were merely stale, and gave final receipts for both halves of a double spend. One also refused the forced restart.

**Cause.** Such evidence is of an epoch that both sides have left, and halts only with the other side's epochs and lock. Validators passed those to each other, and only the bare evidence to read nodes.

**Fix.** A read node that has only noted a neighbour's evidence asks it for the side that has halted it, and judges that by the validators' rule. It then answers its own followers.

**Cost.** A request every 2 s to a neighbour that keeps sending such evidence.

**Test.** `TestReadNodesHaltWithAValidatorThoughBothSidesHaveChangedTheirs` in `internal/node/relay`.
