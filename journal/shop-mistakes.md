# Mistakes that a shop can no longer make

> Area: clients. One call says whether a request is paid, refunds and requests have different salts, and the largest payments' webhooks go first.

An independent review wrote a shop from the documents alone, at commit 7961096. The ledger held, but the layer above gave wrong answers about money.
Each could have been met with a sentence in a document. This entry says what was done instead. The figures are from one shared machine that was busy with other work.

## Is this request paid?

The SDK's guide listed the payments with the order's reference, and looked through the first page. Fifty payments of 0.000001 with that reference
pushed the sale off the page, and the snippet said "no" about a paid order.

| option | why not |
|---|---|
| Read every page in the client | A stranger decides how many pages there are. |
| Filter on the index, within the request's minute | No new SQL index, but a minute can hold 1.5 million rows with that reference, and every question would read them again. |
| Only `AwaitRequest`, at a node | It reads that same minute, waits instead of answering, and nodes keep an hour. It stays, for a till that wants to wait and get a proof. |
| **An SQL index on all the request's terms, for paid rows only** | Chosen, as `/v1/request`. |

Only the last was built. Declined rows must stay out of that index, because an empty account can send a request's exact terms for nothing. The key has 64 bits of hash,
where the other keys have 40: one collision, sent from many accounts, would bring the long scan back. With 300,000 imitations of one request in the database
(a third too small, a third declined, a third false refunds), the best of five look-ups took:

| | empty database | unpaid | paid |
|---|---|---|---|
| SQLite | 0.14 ms | 0.15 ms | 0.18 ms |
| PostgreSQL 15 | 0.55 ms | 0.45 ms | 0.76 ms |

The price is paid on every write. Storing 500,000 payments in SQLite took 33.8 and 31.4 µs of CPU each before, and 36.3 and 35.1 µs after, in two runs side by side.
SQLite was already near its limit at 25,000 payments a second, and that long run has not been repeated.

The answer has three states, because "not paid" hides the difference that matters: only after `expired` may the shop ask for the money again.
A stale index could sometimes prove an expiry, but "a stale index never says no" is the simpler rule, and also covers one that was left on a fork.

## A refund disguised as a sale

A refund's id leaves out its amount, so that [rival refunds exclude each other](refunds.md). The review paid a request exactly, but labelled the payment a refund. That passed
the five checks of `docs/goods.md`. After a revocation it sent the same id with an amount of 0.000001, and got a proven, locked receipt, three times out of three.

| option | why not |
|---|---|
| A sixth check, that `refunds` is absent | Whoever forgets it is robbed, and nothing tells them. |
| Put the amount in a refund's id | Ten tills then refunded 15 of a payment of 10, as refunds.md records. |
| Split the id, and let the ledger compare only the half without the amount | Each half would have about 12 bytes, so a payer could find two amounts with one id in about 2⁵⁰ hashes. Every look-up by id would change too. |
| **Give refunds and requests different salts** | Chosen. |

The clients already used a refund's salt as a small counter. Now it must begin with four zero bytes, or the payment does not decode, and a request's salt must not.
The existing check of the salt therefore excludes every refund. A shop that picks a reserved salt finds out at once, because no wallet accepts its request.
The refund protocol and its vector are unchanged. A shop that takes payments without requests, and so compares no salt, must still see that the id is a transfer's.

## A refund of everything

It was asked for by leaving the amount out, which is also what a computed discount of zero looks like in Go, and a misspelt member in JavaScript. It now takes `All`.
The SDK also refuses members that it does not know. An empty reference in a history query was the same mistake, a zero value with a meaning of its own, and is now a pointer.

## A revocation that looked like a payment

`payment.revoked` carried the payment as it had been announced, with `"outcome": "paid"`. The tutorial's handler ignored `type`, and handed over four unpaid orders.
Changing only the outcome would still have fooled a handler that reads the reference, and one that skips ids that it has seen would have dropped the revocation.
Sending no `data` would make careless handlers fail, and a failing revocation holds back the payment's next announcement. So `data` has the payment's id under another name, and an id of its own.

## Tiny payments in front of a sale

An endpoint gets 32 requests at a time, in the order of the chain. The review sent 5,000 payments of 0.000001 in 5 s to a shop whose endpoint takes 200 ms, and the next sale's webhook came 29 s late.

| option | why not |
|---|---|
| A least amount for each endpoint | The shop must think of it, and loses messages. |
| Take turns among payers | Accounts are cheap, and can be prepared in advance. |
| The newest first | A flood that goes on buries the sale again. |
| **The largest amounts first** | Chosen. The amount is the one thing that a stranger cannot fake, and the shop keeps it. |

The priority is the number of digits, so that sales of about one size keep their order, and there are at most 21 queues to look into. Ordering only the first attempts would have needed no
new column, but a flood is just when an endpoint fails, and the sale's retry would then wait behind all of it. Ordering the query was not enough either: a courier held 1,024 messages in memory,
which is 6.4 s at that endpoint. It now asks for higher priorities while it works through them.

The same flood on a devnet of three validators, timed from the sale being final at its payer to its webhook arriving:

| | no flood | the sale after the flood | all 5,000 delivered after |
|---|---|---|---|
| before | 1 to 3 ms | 26,628 ms | 32.1 s |
| after | 1 to 2 ms | 90 ms, and 1 to 130 ms for nine more sales during the backlog | 32.1 s |

What is left is the wait for one of the 32 requests in flight. Revocations go before everything, whatever their amount, because a rollback must be announced before what contradicts it.
So a failover during a flood does delay sales at a provisional endpoint, by the revocations of the last moments. An endpoint that can never keep up starves its smallest payments, where before it fell behind on all.

## False refunds

Anybody can name any payment in theirs. The list of a payment's refunds checked the direction, but totals, the explorer, the command and the clients' "is a refund itself" went by the label.
Now the index decides once, as it stores the row, and all of those read `is_refund`. It looks the originals up 200 at a time, so that a flood of claims costs no query each:
500,000 payments that all claimed to be refunds took 41.9 µs of CPU each in SQLite, against 39.8 µs before. The SQL index on refunds holds only true ones, so strangers cannot slow a refund down either.
