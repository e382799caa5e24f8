# A stolen key that had revoked itself left the thief a key and a guardian

> Area: ledger.

**Found by** an independent test of version 4's origins, before their release.

**How it showed.** A stolen owner key added another and revoked itself. The other added a paying key and a guardian. The owner revoked the stolen key, as the manual says. The paying key still spent 5,000.00, and the guardian took the account.

**Cause.** To let owner keys replace each other without end, each left out of a new origin all sponsors that had left the keyring. Also, only the named key's removal cancelled a pending change of guardian.

**Fix.** An origin keeps all its sponsors. Only when there would be 66 does an owner key drop one: the latest that has left, so a thief's rotations push out the thief's own keys. An owner key that goes with another cancels a pending change of guardian, as its own revocation would.

Repeating the removal for each lost key would not do: the key in the middle can revoke itself too.

**Test.** Two new cases of `TestARevokedKeyTakesTheKeysThatItAddedWithIt`, and `TestAnOwnerKeyThatGoesWithAnotherLeavesNoNextGuardian`. `TestALongLineOfOwnerKeysAgreesWithTheModel` covers the bound.

**Cost.** 20 bytes in an origin for each earlier rotation, up to the same 65 sponsors. A payment of money reads none. The bound leaves one gap: a stolen owner key is forgotten if it has left, and the sponsors before it and the listed ones after it fill an origin.
