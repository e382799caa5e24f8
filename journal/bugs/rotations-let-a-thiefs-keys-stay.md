# A thief's rotations pushed the stolen key out of an origin

> Area: ledger.

**Found by** an independent test of version 4's origins, before their release.

**How it showed.** A thief rotated a stolen owner key 63 times, and authorized it again. It added a key and revoked itself. The new key added a paying key and a guardian, which both outlived the owner's revocation of the stolen key.

**Cause.** A signer moved to the end of its sponsors. So the stolen key became the latest that had left, which a full origin sheds.

**Fix.** A signer keeps its first place too, and a full origin sheds the later mention first. The first place alone would not do: if a key's successor authorizes it again, what it then adds would seem to be the successor's, and stay.

**Test.** Two new cases of `TestARevokedKeyTakesTheKeysThatItAddedWithIt`. `TestALongLineOfOwnerKeysAgreesWithTheModel` now repeats keys.

**Cost.** 20 bytes in an origin for each sponsor that stands twice. A payment of money reads none.

**What is left** is cured by [keeping only some keys](../keeping-only-keys.md). A stolen owner key that has left is forgotten if the sponsors before it and the listed ones after it fill an origin, as after 63 rotations by the owner. Shedding the oldest instead would let a thief's rotations do the same on any account. The ledger cannot tell whose rotations they are, so a cure needs storage that grows with each one, or a limit on them.

We tried the limit: an origin sheds nothing, and a key whose origin is full can add no other. That cures it. But after 97 rotations an account's only owner key could never be replaced, even if it were stolen, which is worse. So we undid it.
Untried: letting only an account's sole owner key shed, and refusing the others.
