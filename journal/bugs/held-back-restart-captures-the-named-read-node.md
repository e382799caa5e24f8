# `act submit` gave a restart to read nodes, which can neither begin it nor hold it back

> Area: finality.

**Found by** an independent test of the epochs: `epochs/held-back-restart-captures-the-named-read-node` and `epochs/restart-taken-only-by-a-read-node-exits-0`.

**How it showed.** A restart was held back, but the read node that the runbook names had taken it, and turned wallets away from the running chain.
And when only the read node got the proof, the command exited with 0, the runbook deleted the submitter's key, and no validator ever heard of the restart.

**Cause.** The command treated all nodes alike. But a read node sends no proofs to validators, and is never shown that the chain has gone on.

**Fix.** Until the restart has locked a block, a read node is given it only if it has halted on a fork, and does not count as having taken it. The others hear from their upstreams.
A restart that one of the named nodes already holds is passed on without the key, as the runbook's later steps assume.

**Cost.** None.

**Test.** `TestAReadNodeIsGivenARestartOnlyOnceThatStandsAndThenWithoutTheKey` in `internal/cli`.
