# A key outlived the stolen key that had added it

> Area: ledger.

**Found by** a review of the rules for version 4. It was a known issue.

**How it showed.** A thief used a stolen key with `manage` to authorize another. The owner revoked the stolen key, and the other paid on. So did a mandate, and a guardian kept its say.

**Cause.** The ledger did not know who had added what.

**Fix.** In version 4 each added key and guardian has an [origin](../../docs/protocol.md#origins), and goes with any key that it descends from. Order tells a rotation from a theft: a new phone is added after the mandates that it should keep, and a spare key before the thief's.

**Test.** `TestARevokedKeyTakesTheKeysThatItAddedWithIt`, `TestARevokedKeyTakesTheGuardianThatItNamedWithIt` and `TestKeysThatAddAndRevokeEachOtherAgreeWithTheModel`.

**Cost.** 97 bytes for each added key, and 20 for each further sponsor. A change of keys reads all of the account's origins, and a payment of money none. An owner who revokes an honest key loses what that has added, and must authorize it again. Limited keys can replace each other only 64 times in a row.

| other option, not built | drawback |
|---|---|
| Remove all that a revoked key has added | Every rotation would lose the tills and mandates. |
| Spare all if the signer descends from the revoked key | Every key descends from the first, so the theft of that would go uncured. |
| Keep only each key's direct sponsor | A thief would add two keys in a row, and remove the first. |
| A second kind of revocation, for thefts | The plain one, which programs use today, would stay unsafe. |

One case is left. If the stolen key adds a thief's key and then the owner's new one, which revokes it, the ledger sees the very payments of an honest rotation with a till. No rule can treat them differently.
