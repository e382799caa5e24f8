# One home for each kind of payment

> Area: state. Who signed, what is asked and what happened are kept apart. A kind's own terms travel unread, and one function moves money.

## The problem

A payment was a purchase with two optional pointers and a flag. At 248c536e we counted about 100 lines in over 30 files that tested for a kind, and 51 files that read the single payee.
Refunds added one field, and their first commit changed 38 files. There were five reference ledgers. Splits, holds, added keys and freezes were about to be built side by side.

## The design

A `Scheme` says who signed, a `Kind` what is asked, and the receipt's postings what happened. [CONTRIBUTING.md](../CONTRIBUTING.md#adding-a-kind-of-payment) shows how to add one.
The options on the right were weighed, and not built.

| choice | in place of | why |
|---|---|---|
| A kind's own terms are a string, `Details` | an interface value in the payment | Purchases stay comparable with `==`, on which clients and requests rely. Sub-blocks, stored receipts, JSON and the index carry the string unread. |
| Postings are derived from the terms and the outcome | storing them in the receipt | No byte, leaf or proof changes. The price is that a kind must state its amounts: a capture cannot say "whatever is left". |
| `Ledger.Post` takes no arguments | `Move(from, to, amount)` | A kind cannot move other money than its receipt lists, and "all or nothing" is written once. |
| A posting has a type | the zero address for "no account" | A false receipt with a zero payer would have made money on a read node. |
| The index gives a row in `parties` only to payments with details | a row for every posting | A plain payment still costs one row, and the migration rewrites nothing. A history takes two queries for each side, not one. |
| `Transfer`, `Act` and `Refunds` stay fields | moving them into details | They are the documented API. Code whose subject is acts or transfers still looks at them. |

The ledger's tests, the simulator and the checker now share `lab/reference`. The checker had run the product's own rules for acts, while the simulator had a copy for one issuer.
The shared ledger states versions, signers, caps and reserves itself. Only for changes of validators and operators does the checker still ask package `chain`.

## What it costs

Executing 2,500 plain payments among 60,000 accounts (`BenchmarkExecute`), in ns a payment. Each row alternated with 248c536e on three cores of a busy machine.

| step | 248c536e | after |
|---|---|---|
| every payment loops over its legs, and balances are staged by address (8f74e09b) | 179 to 206 | 273 to 326 |
| a plain payment's leg is passed by pointer, and balances are staged by number (4a001b70) | 175 to 202 | 210 to 253 |
| a layer's balances lie in a table of our own, not a map (0847f6db) | 227 to 233 | 223 to 252 |

Then five alternating runs on a separate machine:

| median, and range | 248c536e | 0847f6db |
|---|---|---|
| executing, ns a payment | 248 (234 to 292) | 258 (217 to 414) |
| allocations for those 2,500 | 22 | 8 |
| `BenchmarkFollow` with lazy roots, ns of processor a payment | 2,741 (2,176 to 2,834) | 2,766 (2,325 to 2,943) |
| its allocations, and their bytes | 223,000; 1.80 GB | 212,000; 1.82 GB |

A receipt grew by 16 bytes, and a payment by 32. The index's queries were not timed again.

## How we know that it works

- The simulator's traces are equal across 8f74e09b, across 25437195 to 76019f1c, and across the two steps for speed, in 200 to 205 runs each. None was at full load.
- The ledger's property test draws every kind, and holds each balance to the reference and to the postings. It found each of five bugs that we put into `post.go` within ten cases.
- We added a throwaway kind with two payees: one file, its row and a field of `Rules` in Go, and one file and its row in the SDK. On a devnet both clients paid it and proved it.
  `watch`, both kinds of statement and `kestrel verify` were right. `lab/kindtest` keeps such a kind for tests, with a case in both reference ledgers.

## What failed

- **An iterator is too slow for a filter.** Reading legs took a scan from 3 to 6 ns a receipt to 19 to 30, and every share scans every receipt. Neither benchmark above saw it. With `Receipt.IsPlain` it takes 5 to 9.
- **A pointer passed to a function in a table escapes.** That put each batch of signatures on the heap, and an iterator built on another allocated at every use. Comparing the output of `-gcflags=-m` before and after found both.
- **The trial found two readers of the one payee.** `kestrel receipt` named it alone, and the Go client sent terms that their kind refuses and then waited for them to expire. Both are mended. The SDK still leaves that check to the node.
- **The first shared model was wrong,** and was merged with a failing test: it gave the simulator's idle accounts one number and some money. 107 of 200 traces differed until 76019f1c.

## What is left

State that outlasts a payment, such as a table of keys or holds, has no home yet: layers, the root and snapshots must each learn it.
A receipt does not name its signer, and read nodes will need that to decide authority. The explorer's "To" shows only the first payee.
