# True proofs of a new epoch were refused

> Area: clients.

**Found by** independent tests of the clients and of seals.

**How it showed.** After a change of validators, the Go client's `Seal` and `ProvenRecord` failed until another call had learned the epoch.

**Cause.** Three lists of the kinds of answer lacked records, and `Seal` verified before it had asked any node.

**Fix.** One function finds an answer's proof. Records of a node that a restart has left behind are stale. `Seal` first learns its receipt's epoch.

**Cost.** One more call for a receipt of a new epoch.

**Test.** `TestEveryProofTeachesTheClientItsEpoch`.
