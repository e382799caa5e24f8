# In a successor, a statement from a node lacked the ended chain

> Area: index.

**Found by** an independent test of the commands.

**How it showed.** `kestrel statement ACCOUNT` exited with 0, without the payments that the successor had kept.

**Cause.** It took block 1 for the beginning of the account's history.

**Fix.** It fails, and advises an index or an explicit range.

**Cost.** A script that wants only the successor's rows must add `--from-block 1`.

**Test.** `TestAWalletGoesOnInASuccessorOnlyWhenItIsNamed`.
