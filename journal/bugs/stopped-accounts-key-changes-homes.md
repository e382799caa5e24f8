# A stopped account's key changed homes

> Area: ledger.

**Found by** an independent test of the ledger's rules.

**How it showed.** After a guardian's stop, a stolen owner key moved a shop to another home, and removed a keeper's shop. Their tills lost their subscriptions.

**Cause.** A stop exempts an owner key's changes of keys. The code knew those by the right to manage, which the changes of homes later came to share.

**Fix.** Lanes refuse them as `account_stopped`. The protocol's document now says what the ledger does, since a client that executed by it would have got another root.

**Cost.** The owner of a stopped account cannot change homes either.

**Test.** `TestTheRestrictionsOnEveryKindOfPayment` and `TestALaneRefusesWhatIsRestrictedByEitherWay`.

**In the ledger.** From [version 6](../version-6.md) they are void, whichever lane passes them: `TestWhatVersion6Changes`.
