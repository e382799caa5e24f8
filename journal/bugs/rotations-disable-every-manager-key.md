# After 64 rotations of the owner key, no manager could add a key

> Area: ledger.

**Found by** an independent test of version 4's origins, before their release.

**How it showed.** On an account with two keys, a key with `manage` was told that an account can have only 64.

**Cause.** Since [origins keep sponsors that have left](vanished-key-leaves-grandchildren.md), an owner key passes on up to 65. That was also the bound for limited keys, which may shed none.

**Fix.** Limited keys have their own bound, 97, so at least 32 can follow any owner key. Having owner keys shed down to 32 instead would [forget a stolen key](rotations-let-a-thiefs-keys-stay.md) after half as many rotations.

**Test.** `TestAManagerAddsKeysHoweverOftenTheOwnerHasRotated`. `TestOnlyOwnerKeysCanReplaceEachOtherWithoutEnd` has the new bound.

**Cost.** The largest origin has 1,949 bytes, up from 1,309. A payment of money reads none.
