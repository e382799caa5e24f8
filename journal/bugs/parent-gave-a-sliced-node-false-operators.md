# One parent could give a sliced node operators who never took office

> Area: strangers.

**Found** by an independent reading of sliced nodes, and then shown. A parent sent a signed act that had lost to a rival draft. The node kept it, ignored the true one, and obeyed an end that its keys signed.

**Cause.** A succession was checked for its signatures, and not for having executed.

**Cure.** The node keeps a succession only once it has found it under a certified state root. It hashes the parent's `kestrel_governance` with the claimed acts, and compares that with the state in a proof of absence.
The act's receipt would have been simpler, but parents prune it. Both calls are open to any token, and served by the previous release's full nodes.

**Cost.** The node learns of new operators a second or two later, and not while the chain stands still. Until then it judges an end as a light client does.
A hub of the previous release refuses `kestrel_governance`, so a node that has only such parents learns of them once one is upgraded. Upgrade hubs before the nodes below them.

`TestTheNodeKeepsOnlyASuccessionThatHasExecuted` failed before.
