# Telling a purchase's id from a transaction's hash

> Area: clients. An id ends with a fixed suffix, so that a transaction's hash is never called expired.

**The problem.** A purchase's id begins with its expiry, so a node can say "expired without executing" of an id that it has never seen.
An Ethereum transaction's hash is also 32 bytes, and people paste one for the other. About two hashes in five begin with bytes that read as a past time.
An independent review ran `kestrel receipt 0x3a5c5c…5c` and got a final no, which means "safe to pay afresh", although a transfer never expires.

| option | why not, or why |
|---|---|
| Guess that an id with an implausible expiry is a hash, and answer about the transfer. | The first design. It answered about another id than was asked, and left a real purchase from a badly wrong clock `pending` for ever. |
| Refuse a hash that the node knows as a transaction. | The second design, and the cause of this defect: a node does not know a transfer that is still in another node's lane. |
| Refuse expiries from before the first block. | Each year of the chain's life would expose another 0.7% of hashes. A pruned node lacks the first block, and a real purchase from a wrong clock would never get its verdict. |
| A checksum in the id. | It would also catch typing errors, but adds work to every payment and code to every wallet. |
| **A fixed suffix in the id** | Chosen. It needs no state and no computation, and every real id still gets its verdict. |

**The price.** The suffix has three bytes, so one hash in 17 million still passes for an id. The id keeps 200 bits of the purchase's hash instead of 224,
so finding two purchases with one id takes about 2^100 hashes. A payer signs the id, which is why the suffix is no longer.
A mistyped digit in the middle of an id is not caught, and still gives a verdict about a purchase that never existed.
