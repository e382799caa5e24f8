# One refusal left a purchase undecided

> Area: clients.

**Found by** an independent test of the clients: `clients/stale-node-ends-a-payment-with-no-such-lane` and `clients/amount-above-the-supply-is-never-decided`.

**How it showed.** A node that had been stale since before a validator was added ended a good payment with `no_such_lane`. A purchase for more than all the money was undecided however often it was paid again.

**Cause.** Any refusal that said `never` ended the call, whoever said it, and without a question about the purchase.

**Fix.** A stale node's `never`, and `no_such_lane` from any node, only move the payment on. Any other stops the sending, and the client asks until there is a receipt or the purchase has expired. The error then names the refusal.
An act is given up on stale nodes' refusals only if every node gives one.

**Cost.** A purchase that can never be paid is reported at its expiry, and no longer at once.

**Test.** `TestAPurchaseThatIsAlwaysRefusedEndsAsExpired`, and the recorded case "A node that does not know the lane does not end the sending".
