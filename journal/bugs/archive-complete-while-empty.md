# An archive that had fetched nothing reported no missing blocks

> Area: storage.

**Found by** an independent test of the operator's tools: `operator/archive-complete-while-empty`.

**How it showed.** An archive that no seed let in had no block, and `kestrel_missing_blocks 0`.

**Cause.** The gauge counted only holes below the node's own head, and gave 0 after an error too.

**Fix.** It is at least 1 while the node is not current, or cannot read its history.

**Cost.** The gauge is 1 on every node during a halt.

**Test.** `TestANodeThatIsNotCurrentNeverSaysThatNothingIsMissing` in `internal/node/daemon`.
