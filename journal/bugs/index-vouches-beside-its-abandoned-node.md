# An index beside an abandoned node vouched for undone payments

> Area: index.

**Found by** an independent test of the clients: `clients/index-vouches-beside-its-abandoned-node`.

**How it showed.** A forced restart undid a sale. The index's only node said that it was abandoned, and showed the restart's proof. The index went on calling the sale final, and sent its webhook.

**Cause.** Only a subscription at a current node could find a conflict.

**Fix.** The index records the epoch of its latest partial block. A verified forced restart into a later epoch, whose base is before the index's last lock, is a conflict too.

**Cost.** Schema 5 adds `progress.epoch`. An upgraded database has none until its next partial block, which was [a bug of its own](upgraded-index-forgets-its-conflict.md).

**Test.** `TestAnIndexBesideAnAbandonedNodeStopsVouchingForWhatWasUndone` in internal/index.
