# A node refused a transfer that it had passed on itself

> Area: answers.

**Found by** a reading of what a refusal promises. `ledger/eth-repeat-refused-while-an-unanswered-send-executes` shows it.

**How it showed.** A read node passed a transfer on, and then heard nothing from its validator. It said `outcome unknown`, and asked for the same transfer again.
It refused that repeat as not in touch with a majority, though the transfer had executed. With an overloaded lane the answer is `txpool is full`. A wallet that believes a refusal pays anew.

**Cause.** The outbox remembered only the sends of transfers that a lane had accepted. Doubt about any other send ended with the call that made it.

**Fix.** The outbox counts every send from before it leaves until its verdict, apart from the transfers that it sends again. While one is open, a refused repeat is `outcome unknown`, also if the outbox is full.
A send that got no answer is open for four slots. Those now count from when the node is current, since a stale node's slot may lie long before the send.

**Cost.** After a lost answer, the reason for a refusal comes 2 to 3 s later, and not at all while the node is stale. Of two simultaneous calls with one transfer that are both refused, the first can hear `outcome unknown`.

**What a refusal cannot promise.** The API defined a send as a purchase signed for a lane, which suggested that refused or dropped bytes never execute. They can. On real processes, a cut-off read node refused bytes with scope `send` that were final elsewhere,
and bytes that had been `dropped` executed when they were sent again through another node. No cure is possible for a refusal, because a node that is cut off cannot stop a copy. One for a drop would need the last slot among the signed bytes.
So [the definition](../../docs/api.md#paying) is corrected: a send is one call. The rule for wallets was already that only scope `purchase` allows paying afresh.
By our reading both clients keep to it: they give up on a purchase only after a final decline, or an expiry with a final block's proof.

**Tests.** `TestARepeatIsNotRefusedWhileAnUnansweredSendMayExecute` and `TestAFullOutboxRefusesNoTransferThatMayExecute` in `internal/node/eth`.
