# A guardian's stops could hold up the webhook about its recovery

> Area: index.

**Found by** an independent reading of the index.

**How it showed.** Only in the messages' priorities. A stop costs nothing and can be repeated, so a guardian could put any number of messages before `recovery.started`, while the owner's time to object ran out.

**Cause.** All changes of keys had one priority, and equals go in order.

**Fix.** `account.stopped` and `account.resumed` go after the other changes of keys, and still before payments. All else that a guardian can repeat is the warning itself.

**Cost.** In a backlog, `recovery.started` comes before the stop that preceded it. Their `sequence` gives the true order.

**Test.** `TestAGuardiansStopsDoNotHoldUpTheNewsOfItsRecovery` in `internal/index/database`.
