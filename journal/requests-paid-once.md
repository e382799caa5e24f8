# Requests that last, and are paid once

> Area: clients. A mark in the salt lets the ledger pay a request once, also for older wallets, and a record outlasts the history.

## The problem

In a trial of 248c536e as a payment processor, two accounts paid one request and both were charged. A payer who was declined and topped up was declined again,
because the decline had used up the purchase's id. 11.00 for a request of 10.00 moved the money and left the request open. A link for a day was refused.

## Where the rule lives

| option | why not |
|---|---|
| Leave the payer out of the id | A stranger's decline would close the request. |
| The shop first puts the request on the chain | It costs a payment and a wait for each sale, and a till would need a key. |
| A new kind of payment, and a new URI for every request | Wallets of 248c536e refuse any change to the URI, so every upgraded till would lock them out. |
| The same, but only if the shop asks | The default would still charge two payers. |
| **Three bytes of the salt mark the request** | Chosen. An old wallet copies the salt, so the ledger's rule binds it too. |

That leaves 40 random bits. Among 3,000 equal orders in one second, two would share a request about 4 times in a million (calculated).

The record's key is a hash of all the request's terms, which the ledger rebuilds from the purchase. So whoever pays less, or names other parts, pays some other request.
One case was nearly missed: a hold that ends at its purchase's expiry has a length of zero, as no hold has, and would have closed a plain request for nothing. It is void.

A first attempt at a plain request is still the one plain purchase. `PayRequest` makes another only if no lane took the send, which shows that the decline is old.
Asking first would have cost each tap a round trip.

## Finding the payment days later

Reading the request's lifetime grows with the chain, and read nodes keep an hour. So a lasting request's record holds 33 bytes from which its receipt can be rebuilt,
and the record's proof stands in for the receipt's. It stays for 14 days after the expiry, since until then its absence must mean "unpaid".
Doing that for till sales too would take 10 billion records at 8,000 a second, so theirs are empty and end with the request.

The index cannot see a request that nobody pays. For a webhook about an expiry the shop therefore names the request to it.

## The cost

| `internal/state/ledger`, one run on a shared AMD EPYC | ns a payment |
|---|---|
| `BenchmarkExecute` | 158 |
| `BenchmarkExecuteRequests` | 1,442 |

The hash is 13% of that, and most of the rest is the ledger's general path. At 100,000 sales a second it is 14% of the executing core, without the state root and the sweep.
