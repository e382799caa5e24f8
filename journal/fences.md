# A decline that fences

> Area: clients. A decline rules out its account's earlier attempts, so it is safe with its block. Shops and wallets can cancel.

## The problem

A wallet that crashes leaves an attempt undecided, and a node may hold that back. The next call is declined, the shopper pays in cash and tops up, and the first attempt executes.
At a link we therefore held each decline back until all earlier attempts had expired. On a devnet of 01de7036 that took 22.2 and 23.2 s, and it limited a passkey's prompt to 20 s.
A tip's decline and a capture's were `unsettled`, and `kestrel capture` exited with 3 just before an earlier run took the money. Nobody could cancel anything.

## The choice

An attempt names the fence that stands for its account and its subject, and its decline puts up a new one, made from its own id. [Version 5](../docs/protocol.md#fences) has the rules.

| option | why not |
|---|---|
| Outwait earlier attempts, or let them [expire on a grid](bugs/a-links-decline-took-23-seconds.md) | 23 s; or a node's false time breaks it. |
| A decline voids what was signed before its time | "Before" rests on a clock that a node sets. |
| A counter of declines | It can be foreseen. An attempt that names a count which is then revoked, or which a node has invented, survives the next decline. |
| Every decline moves the fence, also `overtaken` | No read is needed, but two callers overtake each other for ever. |
| One fence for each account | A busy shop's declined capture would overtake all its others, and fresh accounts are free anyway. |
| A cancellation with the id of the purchase that it cancels | It needs no record. But every reader of receipts assumes that an id fixes the terms, and refunds' exception has cost many bugs. |

A fence is made from an id with 32 random bits, so neither a revocation nor a lying node gives an earlier attempt its value. That is why the clients never prove the fence that they read.

**A plain tap stays plain.** The first attempt at a brief request for a fixed amount is the same for every call, and names no fence. Only when a call finds that declined already does it go on with fenced ones.

**Cancelling.** A wallet's withdrawal is an attempt that is always declined, so it needs no kind of its own, and the till sees it. A shop's cancellation carries all the request's terms. With only an id and an expiry, a shop could have cancelled for less than the request's lifetime, and `request_cancelled` would have been no lasting answer.

**Holds ask the ledger.** A fenced capture names what it believes to be held, and `hold_closed` no longer answers a wrong payer. So a withdrawal proves whether a hold is closed, and the poll of two nodes went.

## Strangers

Only an account's own keys write under its address. But accounts without money must be fenced too, since a top-up is just what ends their decline. So fences cannot be charged to anybody, and only time bounds them:
68 bytes for 90 s. At 100,000 payments a second that is 6 MB if 1% are declined, and 612 MB if all are (calculated). They do not count towards the storage that others pay a reserve for.

## The cost

These are from an AMD EPYC whose 32 cores had a load of 50 to 190, so all times are long. The two builds differ only in `Rules.FencesDeclines`, and ran alternately.

| | without | with |
|---|---|---|
| `BenchmarkExecuteRequests`, one core, median of 8 | 1,927 ns a payment | 2,307 ns |
| `BenchmarkExecutingRetail`, four cores, 10,000 payments | 21.2, 20.7 and 15.9 ms | 24.3, 22.5 and 17.7 ms |
| `BenchmarkExecuteFences`, a link that is paid, without and with a named fence, median of 4 | 3,958 ns | 3,984 ns |
| the same, declined | 3,903 ns | 5,628 ns |
| `kestrel pay` at a link until it exits with 3, on a devnet of four validators | 22.2 and 23.2 s at 01de7036 | in two runs of 30: 0.29 and 0.33 s at the median, 1.07 and 0.60 s at worst |

So a sale pays about 0.4 µs of one core for two look-ups that find nothing: the fence and the cancellation. A fence adds 4 bytes to a payment that has details, and 12 to a capture.

## Wrong guesses

- **We expected 0.1 µs a look-up.** In the retail mix each missed the caches in the index and in every layer's filter, and the two took three times as long as hashing the request's id (by a profile).
  Their keys now go to 16 of the index's 1,024 shards, and each layer has a filter of 1 KB for them alone. Together they take about as long as that hash.
- **At first every decline at a link or a hold put up a fence,** also if the attempt named none. An old test failed at once: a program that builds its own captures was locked out for 90 s after any decline. So was a phone without a connection, which cannot read the fence.
- **A printed code's fence was open to all, as a request's is.** Its id is public, so anybody could have asked who was declined at a shop. It has a table of its own.

## Refunds were left out

The first design fenced requests, printed codes and holds. A test on real processes then held a refund back in the network, had its repeat declined because the shop had too little, topped the shop up, and let the first through.
It was paid in 33 of 33 tries with the Go client, and in 19 of 19 with the SDK. A shop that had given cash after the decline would have given the money back twice.
Version 4 did not have this fault: there both attempts have one id. The tally does not help, since a decline leaves it as it was.

| option | why not |
|---|---|
| give all attempts one id again | the id covers the book, the roots and the peak, which change between calls |
| wait until earlier attempts have expired | the no takes ten seconds, or fifty with a passkey, and then rests on the index's word |
| call a refund's decline undecided | a shop could never learn that it may give cash |

So a refund names a fence too, whose subject is the refunded payment. That costs four bytes, and one read of a record before the first attempt.
`refund_overtaken` puts up none: the client goes on after it, and a busy shop would otherwise pay for a second round each time.

## A payout's rows wait instead

A row names no fence, so an interrupted run's attempt could pay it after the next run had called it declined. Now a run tries a declined row again 12 s after the proven time of its first decline,
and only a decline from then on counts. A run without declines does nothing more. One with declines takes up to 12 s longer, and those rows show twice in the history.

| option | why not |
|---|---|
| a fence in the row's details | four bytes on every row and its record, and no cure in version 4 |
| one fence for the payout | a decline would overtake all its rows that are on their way |
| a fence in the row's salt | a new rule of the ledger, to save a batch job 12 s |
| wait, and read the row's record | a node can hide a record, while the second attempt's answer is proven |

## What is left

- A brief request's first decline takes [a second attempt](bugs/a-clock-dated-a-decline.md), since only a clock could tell whether it is the call's own.
- A payout's [wait](#a-payouts-rows-wait-instead) rests on the time that the earlier run was told. A node that set it ahead can stretch that run's attempts.

A key with a list of payees cannot read its account, so at first it could not read a printed code's fence at private nodes, and was undecided there for 90 s after a decline.
Showing it all the account's fences would have told a mandate's holder where else the account was declined. So the record's key now begins with a hash of the payee, and a node shows
such a key only the fences at its own payees. An attempt there would tell it as much, by being overtaken.
