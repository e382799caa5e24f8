# One order, one purchase

> Area: clients. A salt keeps two orders apart, and the shop's request makes two taps one purchase.

## The problem

A purchase's id was the hash of its payer, payee, amount, reference and expiry, and the wallet set the expiry to ten seconds
from now, rounded up to a whole second. An independent review ran the README's example, an order called "flat white", twice:

- 100 ms apart, the two were one purchase. Both calls said paid, and the shop got one payment.
- 1.2 s apart, as by a double tap, they were two purchases, and the customer was charged twice.

So the clock decided whether two calls were one order. A test of three equal orders in a row got 1.00 to the shop instead of 3.00, in both clients.
The same review killed the TypeScript example shop 49 times, and it handed over 129 of 130 paid orders.

## Keeping two orders apart

| option | why not |
|---|---|
| Tell shops to use unique references | The documents already did, and our own README got it wrong. |
| Add random characters to the reference | The shop no longer gets back the text that it wrote. |
| Raise the expiry by a second for each repeat | It works only within one process, and for at most 60 repeats. |
| **A salt of 8 random bytes in every purchase** | Chosen. |

Four bytes would be too few: 3,000 equal orders by one payer in one second would collide about once in a thousand times (calculated).
With eight it is 2 in 10¹³. A payment grows from 171 to 179 bytes plus its reference. In `BenchmarkFollow`, whose references have 8 bytes,
a receipt in a frame grew from 20.7 to 28.7 bytes, and the bytes written to disk for a payment from 87 to 104. A flag could leave out a
salt of zeros, but every real client draws one, so that would only have flattered the benchmarks.

## Making two taps one purchase

The salt makes the double tap worse, since now every call of `Prepare` is a new purchase. Only the shop knows what one order is,
so the shop draws the salt and fixes the expiry, in a payment request. The wallet adds only the payer, and needs no memory of earlier taps.

**A request lives for under a minute**, because that is how long validators remember ids. A request with no expiry would need them
to remember every id for ever. An invoice that is good for a month has to be a page that hands out a request when the customer is ready.

**Replacing an expired request** is where a customer could still pay twice. The shop cannot ask for an id, because it does not know the payer.
`AwaitRequest` therefore reads the payee's receipts over the 121 slots in which the request could execute, and reports an expiry only once the last
of them is final. That is one node's word, like any event, so it has an error of its own.

**Two payers of one request are both charged.** Leaving the payer out of the id would prevent that. But a decline uses up an id, so
anybody who saw the QR code could then spoil the request from an empty account. The shop refunds the second payment instead.

**The URI has one spelling**, since two wallets that read it differently would make two purchases. The reference is not its last field:
there, a URI that lost its end would still parse, as another request.

## References

They were 40 printable ASCII characters, which refused "café" and `order_<uuid>`. They are now 64 bytes of UTF-8. Go's `unicode.IsPrint` would be the
natural rule, but its tables change with the version of Go, and validators must agree on what decodes. So the rule is a fixed list of control
characters. Joiners and directional marks stay, because emoji, Persian and Hebrew need them.

## The example shops

They saved the cursor and then acted. Acting first turns a lost sale into a repeated one, unless whatever hands over the goods
remembers the payment's id. So the examples have a counter that does, apart from their own book.

To see whether the kill test can fail, four mistakes were planted in each shop:

| mistake | first version of the test | final version |
|---|---|---|
| save the cursor, then act | caught in TypeScript, missed in Go | caught in 4 runs of 4 |
| no check for an id that was served | caught in both | 2 of 2 |
| no check for an open order | caught in both | 2 of 2 |
| replace an expired request without asking whether it was paid | missed in both | 3 of 4 |

The wrong guess was that 60 kills, timed by the shop's own writes, would be enough. With the node on the same machine, the Go shop was hardly
ever caught between two steps, and no shop was down for long enough to miss a payment until its request had expired.
The test now puts 20 ms between the shop and its node, and sometimes leaves the shop down for longer than a request lives.
