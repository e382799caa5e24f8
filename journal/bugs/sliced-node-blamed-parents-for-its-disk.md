# A sliced node blamed its parents for its own disk

> Area: storage.

**Found by** an independent test of the operators' tools, as a lead.

**How it showed.** In the second before a failed disk stopped it, the node logged that both parents had sent false data, and counted that in `kestrel_relay_lies_total`.

**Cause.** Any unknown error in taking a parent's message counted as a lie, also one of the store.

**Fix.** Once the store has failed, a feed ends without a judgement.

**Test.** `TestANodeBlamesNoParentForItsOwnDisk`.
