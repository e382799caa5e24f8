# An X25519 key in an HSM got an address

> Area: answers.

**Found by** an independent test with outside programs.

**How it showed.** `key show` printed an address from which the HSM could never pay.

**Cause.** Any point of 32 bytes passed for Ed25519.

**Fix.** The helper checks the curve that `CKA_EC_PARAMS` names.

**Cost.** None.

**Test.** `TestMistakesAboutAnHSMAreExplainedWithoutThePIN` in `release`.
