# A stranger silenced all subscriptions of a node

> Area: strangers.

**Found by** an independent test of the API.

**How it showed.** Forty subscriptions each named one account 10,000 times, with 64 logins. Once the first login expired, no subscriber got an event or a heartbeat.

**Cause.** The permit tried each entry of the list against each login, under the hub's lock.

**Fix.** A permit keeps only the distinct accounts. Logins are kept by account, and the one that passed last is tried first. So a check normally reads the ledger once for each account that the subscription is charged for. Records and balances use the same check.

**Cost.** None measured. The checks still run under the hub's lock, bounded by the node's limit on accounts.

**Test.** `TestRepeatedAccountsDoNotMultiplyTheChecksOfLogins`.
