# A removal that was held up took the next guardian

> Area: ledger.

**Found by** an independent test of the clients.

**How it showed.** A paused node held the removal of a guardian. The owner named another elsewhere, and then had none.

**Cause.** A removal named no version, so that the guardian could not fend it off with changes of its own.

**Fix.** From [version 4](../version-4.md) it names a number that is made from the present and the pending guardian.

**Cost.** None.

**Test.** `TestARemovalThatWasHeldBackSparesTheNextGuardian`, and `sdk/typescript/test/keys.test.ts`.
