# The audit signed changes of keys for a version that it had guessed

> Area: tests.

**Found by** `TestAuditOfFreezesAndPasskeys`, which failed once with 17 refusals as `keys_changed`. The test had not kept its record.

**Cause.** In version 4 the next version depends on whether an authorized key was listed. The recorder assumed that it never was, but its till's key stays listed for the second until a recovery is due. The nodes' refusals were right.

**Fix.** The recorder goes by the receipts' times. Its timing and the checker are unchanged.

**Cost.** None.

**Test.** The same. With the pauses between changes taken out, it failed three runs of three before, and passed three after.
