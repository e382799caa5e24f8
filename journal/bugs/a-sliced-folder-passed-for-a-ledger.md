# A sliced node's folder passed for a ledger

> Area: storage.

**Found** by independent tests of the operators' tools. `compare` named a sliced node's folder as the best. `export --alone` from it exited with 0, and drafted a successor with the opening balances, so every payment was undone, sealed ones too.

**Cause.** Only a node's start asked what a folder was for. The commands opened it as a full replica, found none of that one's rows, and took it for the chain at its genesis. The survey never read a node's role.

**Fix.** `replica.Open` itself refuses a sliced folder, so every present and later command does. `export` also refuses one on which no full node has run, such as a sliced node's from its first seconds. `compare` still counts a sliced node's lock and seals, but names only a folder with a ledger, and says if a sliced node has locked more than that holds. A side with only sliced nodes cannot be kept.

**Test.** `TestNoCommandTakesASlicedNodeForOneWithALedger`.
