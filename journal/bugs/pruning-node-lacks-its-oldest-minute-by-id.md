# A pruning validator with a new disk does not find its oldest minute's payments by id

**Still open.** The answer is `pruned`, and never a verdict.

**Found by** an independent test of the operator's tools: `operator/pruning-node-lacks-its-oldest-minute-by-id`.

**How it shows.** `kestrel_block` lists a payment that `kestrel_payment` calls outside the node's history.

**Cause.** A gap that ends at the retention is dropped before its last purchases are indexed.

**Test.** The script, which is expected to fail.
