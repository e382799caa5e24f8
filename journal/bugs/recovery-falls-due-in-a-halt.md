# A guardian's recovery fell due in a halt

> Area: ledger.

**Found by** an independent test of the ledger, from reading the code. It was a known issue.

**How it showed.** A guardian began a recovery, and the chain halted or ended. In the first block afterwards the guardian's key had the account, although its owner had had no block in which to object.

**Cause.** The delay went by the calendar.

**Fix.** From [version 4](../version-4.md) one record counts the seconds without a block, and a keyring's times leave them out. So every delay stands still in a halt, and no keyring needs rewriting. A pending change of guardian goes by the same clock, and so keeps its order with a recovery.
We had thought that every reader would need the list of all halts. Their sum is enough. A fixed grace after each halt was the other option, but it would have reopened recoveries that had fallen due before.

**Cost.** An honest recovery takes longer by each halt. While one is set, the libraries make one more call to list the keys, and the account's payments read one more record.

**Test.** `TestAGuardiansDelayStandsStillInAHalt`, `TestTheWaitForASuccessorCountsAsAHalt`, `TestAHaltPutsARecoveryOff`, and "a halt puts a recovery off" in the SDK.
