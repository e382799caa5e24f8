# A repeated account exhausted a node's memory

> Area: strangers.

**Found by** an independent test of the API.

**How it showed.** About 3,000 subscriptions that each named one account 10,000 times held 2.7 GiB.

**Cause.** A subscription was charged for its distinct accounts, but its filter was sized by the whole list. Its permit kept the list, and pointed into the call.

**Fix.** Filter and permit both use `stream.Distinct`. The permit copies the viewer, and drops the logins of other accounts.

**Cost.** One more sort when a limited caller subscribes.

**Test.** `TestRepeatedAccountsMakeTheFilterOfTheDistinctOnes`.
