# A denial hid an expiry

> Area: clients.

A recorded run with faults had two calls of `Pay` that never returned. Both paid an expired purchase with a key that had no authority.

A node judges the key before the expiry, so it answers such a send with the denial. The Go client believed that after a second, and dropped the answer `expired` that it then got.
Beside a node that had pruned the purchase's time, the second began afresh in each lap, and the client never asked at all.

The fault was wider: asking depended on how the send had failed. Scripted nodes showed four more ways, in both libraries:

| the nodes | now |
|---|---|
| hang up on sends, or answer them with nonsense | Any failure from 1 s after the expiry ends the sending. |
| refuse sends, and have told no time | A refusal is followed by a question. So is every denial, and `expired` outranks it. |
| the first says `pending` for ever | From 3 s after the expiry that is a failure, and the next node is asked. |
| the first refuses the question for good | Once the sending has ended, a payer asks the others first. |

The Java till had none of this: it asks after any failure past the expiry, and leaves a node that has no news.

Not sending an expired purchase at all would be simpler. But the client's time can be wrong, and the first send is what corrects it.
At first the question after a denial was added to the pause, and a denial took 1.25 s. The pause now includes it.

`TestNoMixOfAnswersHidesAnExpiry` and its twin in the SDK stage each mix.
