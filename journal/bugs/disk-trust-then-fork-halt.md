# "Most disks are lost" gave up blocks that a read node held, and ended in a fork

**Found by** an independent test of the operators' tools: `operator/disk-trust-then-fork-halt`.

**How it showed.** Every check of the runbook passed, and the chain resumed. A read node held later certificates, and within a second all validators had halted on a fork.

**Cause.** Only the validators' logs were compared. Nothing told the operators that a running node held what they were giving up.

**Fix.** Only a part, so the bug is still open. Read nodes announce their locks already. `disk trust` is now refused, with the node's address, while one that is linked to the validator has locked more than any validator in touch holds. The runbook has the operators compare the rest.
A validator still cannot fetch those blocks from a read node by itself, and one that is down or linked elsewhere is not seen. So the script still shows the fork by chance: it did in one run of two, in which the order was taken.

**Cost.** An announcement is not signed, so a stranger who may follow the validator can hold the order up, until `relay-to` shuts it out.

**Test.** `TestADiskIsNotTrustedWhileAReadNodeHoldsMoreThanAnyValidator` in `internal/node/validator`.
