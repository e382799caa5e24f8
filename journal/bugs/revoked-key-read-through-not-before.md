# A revoked key read a later balance by asking with `not_before`

> Area: strangers.

**Found** by an independent record of clients under faults. A node that lagged let a key in by its old head, waited for the partial block that the call named, and answered from a state long after the key's revocation.

**Cause.** Only a refusal was judged again after a wait, and never a grant.

**Cure.** A call is authorized again after it has waited for a partial block, a proof or a sliced node's parent.

**Cost.** Such a call's logins are checked twice.

`TestAKeyCannotWaitForAStateFromAfterItsRevocation` failed before, at a full node and at a sliced one.
