# After a forced restart, running clients got no balance until the chain was as long as before

> Area: clients.

**Found by** an independent test of the clients: `clients/balances-fail-after-a-forced-restart`.

**How it showed.** A wallet followed the restart and paid on the new chain, but its balance failed with `behind`.

**Cause.** A client never asks for a state older than the latest seq that it has reported, and that seq only ever rose.

**Fix.** Both clients lower it to the base of each restart that they verify.

**Cost.** None.

**Test.** `TestAClientForgetsWhatARestartHasUndone`.
