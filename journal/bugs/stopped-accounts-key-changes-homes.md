# A stopped account's key changed homes

> Area: ledger.

**Found by** an independent test of the ledger's rules.

**How it showed.** After a guardian's stop, a stolen owner key moved a shop to another home, and removed a keeper's shop. Their tills lost their subscriptions.

**Cause.** A stop exempts an owner key's changes of keys. The code knew those by the right to manage, which the changes of homes later came to share.

**Fix.** Lanes refuse them as `account_stopped`. The protocol's document now says what the ledger does, since a client that executed by it would have got another root.

**Cost.** The owner of a stopped account cannot change homes either.

**Test.** `TestTheRestrictionsOnEveryKindOfPayment` and `TestALaneRefusesWhatIsRestrictedByEitherWay`.

**What is open.** A validator that lies or runs 0.4.0 lets them through, until [version 6](../version-6.md).
