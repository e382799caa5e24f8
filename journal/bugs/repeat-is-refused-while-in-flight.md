# A node refused bytes that it had itself passed on

> Area: answers.

**Found by** a comparison of the documents with the earlier promise that a refused send never takes effect: `clients/repeat-is-refused-while-in-flight`.

**How it showed.** A read node passed a payment on, and lost its upstream. The same bytes came again, as from a proxy that has missed the answer. The node said `cut_off` with the scope `send`, and the payment became final.

**Cause.** Only the lane recognised a repeat, and only after every check that can refuse one: the way there, the limiter, the expiry. The Ethereum gateway remembered its own sends, but `kestrel_send` did not.

**Fix.** A node remembers the payments that its clients have sent, through either API, until each send's last slot is final. Meanwhile the refusal of a repeat has no scope, which has always meant that the payment may take effect.
Nor has `cut_off` or `overloaded` if the node shows a provisional receipt of that purchase from that lane. The code stays, because `outcome_unknown` would have clients move on at once in an overload.

**Cost.** An entry in a table for each send, for about a second, and at most a million of them. A send whose answer was uncertain counts as open [until the purchase expires](repeat-is-refused-after-eight-slots.md).
[What a node cannot know](known-repeat-is-refused-by-a-node-that-cannot-know.md) stayed open.

**Test.** `TestARepeatIsNotRefusedWhileAnEarlierSendOfItsBytesMayExecute`, in `internal/node/rpc`.
