# A revocation made an earlier authorization good

> Area: ledger.

**Found by** an independent test of the clients.

**How it showed.** A key spent after its revocation was final. Its authorization had been signed earlier, for a version of the keyring that a partition then took back, or that a lying node had invented.

**Cause.** The version was a count, so a later change, even the revocation itself, led to the one that had been signed.

**Fix.** Both libraries sign only a locked version. From [version 4](../version-4.md), every change but a new key adds a part of its id to the version, so no node can foresee that. In version 3 a lying node still can.

**Cost.** Such a change takes one more read, and waits until earlier ones are locked. A program can no longer count versions itself.

**Test.** `TestAChangeOfKeysNamesOnlyALockedVersion`, `TestAnAuthorizationForAVersionToComeCannotFollowARevocation`, and `sdk/typescript/test/keys.test.ts`.
