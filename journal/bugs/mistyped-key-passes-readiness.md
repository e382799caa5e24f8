# A mistyped key passed the check against a halt

> Area: halts.

**Found by** an independent test of changes of validators (`epochs/mistyped-key-passes-readiness`).

**How it showed.** An act with one wrong digit in a new key was accepted, and gave a needed seat to a key that nobody holds.

**Cause.** Validators tell each other a fingerprint of the key that they have loaded, and that was just its first four bytes.

**Fix.** It is taken from a hash of the whole key.

**Cost.** None, beyond a new meaning for that field of a status.

**Test.** `TestAKeyThatIsMistypedAnywhereHasAnotherFingerprint`.
