# A missing group hid deposits

> Area: answers.

**Found by** an independent reading of the code.

**How it showed.** At a private node that lacked the file of a token's group, a watcher with that token got blocks without its deposits, and no error.

**Cause.** A group that does not exist has no members, and a block lists only the members' transfers.

**Fix.** While one of the token's groups is missing, has a mistake, or may be half written, its blocks are [withheld as from a stranger](watcher-without-credentials-misses-deposits.md). Refusing them outright was tried, and would keep its wallets from paying.

**Cost.** A group's watchers get errors for a minute after it has lost a member. That was [narrowed later](fresh-group-file-counts-as-half-written.md).

**Test.** `TestABlockIsRefusedToCredentialsThatAreNoGood`.
