# A paid purchase was denied after a snapshot

> Area: answers.

**Found by** an independent check of clients' records.

**How it showed.** A node that had just loaded a snapshot answered the repeat of a final purchase with `over_budget`, and retry `never`. That very purchase had used up the budget.

**Cause.** A denial was excused only if the purchase's receipt was found. A look-up that failed counted as one that found nothing.

**Fix.** If the look-up fails, the answer is that failure, such as `pruned`, and the client asks another node. A transfer is still denied while its nonce is unused.

**Cost.** A client may have to ask a second node.

**Test.** `TestARepeatIsNotDeniedByANodeThatLacksItsReceipt`.
