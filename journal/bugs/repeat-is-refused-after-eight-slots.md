# A node refused bytes that it had passed on, once eight slots had gone by

> Area: answers.

**Found by** an independent test of [an earlier fix](repeat-is-refused-while-in-flight.md): `clients/repeat-is-refused-after-eight-slots`.

**How it showed.** A read node passed a payment on, the way to the lane stalled, and the answer was `outcome_unknown`. Six seconds later the same bytes got `cut_off` with the scope `send`. The way recovered, and the payment became final.

**Cause.** A send without a certain answer counted as open for eight slots, but a lane takes a late copy until the purchase expires. Those slots were also counted from the node's head, which may be old.

**Fix.** Such a send stays open until the purchase's last slot is final. No answered send is kept beyond two minutes, which now count from the node's clock if that is ahead of its head.

**Cost.** After `outcome_unknown`, refusals of the same bytes at that node lack a scope for longer, and an Ethereum wallet is told "outcome unknown" in their place. The table is as bounded as before.

A transfer never expires, so [it stays open for good](a-held-up-transfer-followed-its-refusal.md).

**Test.** `TestARepeatIsNotRefusedWhileAnEarlierSendOfItsBytesMayExecute`, which used to expect the refusal, and `TestASendIsNotDatedFromAStaleHead`, in `internal/node/rpc`.
