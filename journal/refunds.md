# Refunds that are safe to retry, without the ledger's help

> Area: clients. Before version 5, rival refunds share an id, so a retry or a race never gives back too much.

A shop needs a `refund` that it can call again after a timeout, a crash or a week, and that never gives back more than was paid.
The ledger cannot enforce that limit: at 25,000 payments a second, 90 days are 194 billion payments, and validators remember each for a minute.
An index remembers them all, but lags. [docs/refunds.md](../docs/refunds.md) describes the result. This entry says why it has that shape.

## Options

| option | late retry | two tills at once | why not |
|---|---|---|---|
| Ask the index, then pay | refunds twice if the first try is in flight or not indexed yet | both see room | unsafe |
| The caller saves the purchase, as wallets do | safe while a node still has that history | both see room | every caller needs a database, and nodes prune |
| Derive the purchase from the idempotency key | safe, if expiries are rounded and the index has passed the last one | safe for one key, but two keys have two ids | still exceeds the payment |
| The index reserves refunds in a transaction | safe | safe, through one index | reservations cannot be rebuilt from the chain, the public API would need writes and authentication, and two indexes would disagree |
| **Number the refunds, and let rivals share an id** | safe | safe | chosen |

These were compared by reasoning, and only the last was built. It needs one operation that is atomic across machines, and the ledger
already has one: it executes an id at most once. So a refund's id leaves out its amount and its reference, and the salt counts the refunds
in a window of 30 seconds. Paying number n is then a compare-and-swap on "this payment has had n refunds in this window".

The price is an exception in the protocol. An ordinary id stands for all the terms of its purchase. A refund's does not, so its signature
and its receipt's leaf must cover the terms as well, and `Pay` must notice a receipt that is a rival's.

The window comes from the index's `final_time`, and not from a clock. A client with the right time and a lagging index would otherwise open a new window
without knowing the last one's refunds. Thirty seconds is how far an index may lag before refunds wait for it; a purchase cannot live beyond 60.

To see that the tests hold these two rules, I removed each. With the amount and reference in the id, ten concurrent tills refunded 15 of a payment of 10.
With the window taken from the chain's time, a retry an hour later, through an index that lagged, refunded a second time.

## Can the shared id give a wrong answer?

A later review followed every use of a payment's id. Signatures, receipts' leaves and sub-blocks' hashes cover a refund's full terms, and no cache of checked signatures
goes by a payment's id, so nobody can change an amount. The ledger, the lanes and the nodes' answers treat rivals as one purchase, and always return the terms that executed. The index stores only that receipt.
No way was found to move the wrong money. But both clients could give two wrong *answers*, each reproduced by a test before it was cured:

- **An old decline answered a new call.** A call starts at the lowest number that the index does not know. If the index lagged, that was the number of an earlier, declined try with the same terms,
  and its receipt looked like this call's. So a shop that had topped up, and even made the refund, was told "declined", and might have paid in cash. Now a decline counts only if its block
  began after the call did; otherwise the client takes the next number. A call's own first decline is usually in the block that was already open, so it costs a second declined entry and half a second.
  Counting that block as new would save both, but leave no slack for the client's idea of chain time, which can be a quarter of a second off.
- **"Refund the rest" succeeded and left money.** Under a reference that a partial refund had used, it returned that refund's receipt. A refund of all the rest leaves nothing,
  so if something is left the reference was used for another, and the call now says so.

## What ordinary payments pay

No bytes: a refund sets the top bit of the reference's length, and the existing test vectors did not change. In memory every purchase has 32 more bytes.
`BenchmarkFollow` in `state/replica`, five alternating runs on two cores of a shared machine, gave these medians:

| | before | after |
|---|---|---|
| bytes of a frame, for each payment | 28.69 | 28.69 |
| CPU for each payment, `lazy=true` | 2,372 ns | 2,069 ns |
| CPU for each payment, `lazy=false` | 5,361 ns | 5,342 ns |
| heap, `lazy=false` | 74.1 MiB | 76.0 MiB |

Single runs differed by more than the medians do, so this shows no cost in time, and no gain either. A pointer would have taken 8 bytes in place of 32, but
purchases are compared with `==` throughout. A receipt's `time` is in no frame or hash, since the header has the slot. It adds 21 bytes to a receipt in JSON.
