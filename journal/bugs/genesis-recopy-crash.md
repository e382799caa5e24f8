# Copying the same genesis over the installed one crashed a node

> Area: storage.

**Found by** an independent test of the operator's tools: `operator/genesis-recopy-crash`.

**How it showed.** A running node died of SIGBUS during `cp`.

**Cause.** It had the accounts' file mapped, and `cp` first truncates that.

**Fix.** A node reads the file into its own memory. Only a devnet's nodes still share a mapping.

**Cost.** 28 bytes of memory for each opening account, which nodes on one host no longer share.

**Test.** `TestALoadedGenesisDoesNotDependOnItsFile` in `internal/state/genesis`.
