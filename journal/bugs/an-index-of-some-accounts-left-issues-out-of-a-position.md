# An index of some accounts left issues out of a bank's position

> Area: index.

**Found** by an independent test of the index. A bank's issuer issued 300 to another bank's customer, and the bank received 40. An index of all accounts gave it −260. One of only its own accounts gave +40, and called the period complete.

**Cause.** An issue names its recipient and not its issuer, so no node sends it to an index that holds only the issuer. Such an index cannot even tell whether a member is an issuer.

**Fix.** Only an index of all accounts gives positions. Fees and flows are unchanged.

**Test.** `TestAnIndexOfSomeAccountsGivesNoPosition`.
