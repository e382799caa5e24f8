# A revoked key's guardian took the account

> Area: ledger.

**Found by** an independent test of the clients.

**How it showed.** A stolen owner key named a guardian during a stop. The owner revoked the key in time, and that guardian still took office and recovered the account.

**Cause.** Nothing but another change of guardian cleared a pending one.

**Fix.** From [version 4](../version-4.md), revoking or limiting an owner key clears it, and the recovery that it would have ended.

**Cost.** An owner who rotates keys while its own change is pending must repeat that.

**Test.** `TestAKeyThatIsNoLongerAnOwnersLeavesNoGuardianPending`.
