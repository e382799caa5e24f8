# A wrong epoch in `resume` begins a second chain

> Area: finality.

**Found by** the project's own reviews, and shown by an independent test of recovery.

**How it showed.** Three validators became five. The founders got new hosts and backups of epoch 0, could reach nobody else, and were given `resume --epoch 0`. The same money was sealed twice.

**Cause.** The order rests on one number from one person.

**Fix.** A read node's certificate [stops the order](first-begins-a-second-chain.md), also from a later epoch. And the order is refused without `--at-least`. That takes a second number, from outside the validators' hosts, which is beyond the old epoch's end.

We first asked for it only if most hosts had no record. That missed hosts that are restored whole, whose disks and messages are exactly those of validators that lost power. An independent test also found that any read node's certificate passed for a record. Asking always has removed both rules.

**Cost.** Every runbook must add the flag. No message has changed.

**Second fix.** Both numbers could still be wrong, with no read node in reach. So [the operators now sign the order](../signing-the-order.md), and a key that has signed a later epoch refuses. A cold start waits for them.

**Test.** `TestAnOrderThatIsCheckedAgainstNothingIsRefused`, `TestImagesOfAnEarlierEpochAreNotResumedByAWrongNumberOrAnOldOrder` and `TestAKeySignsNoOrderToResumeFromBeforeWhatItHasSigned`.
