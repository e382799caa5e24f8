# Looking a request up at the node

> Area: clients. Tills replayed the chain for each sale. Nodes now find a request by its terms.

## The problem

A till does not know its payer, so it has no id to ask for. In 248c536e it subscribed to its account from the request's first slot, by default 10 s ago.
For each sale the node decoded every receipt of the chain since then: about 0.8 s of processor time at 25,000 payments a second. At 83 sales a second,
779 of 830 tills had no receipt after 28 s, though the customers were charged. `bench` never made these calls, so no published figure showed it.

## Options

| option | result |
|---|---|
| Subscribe from now, and read the past only before saying "expired" | Not built. A till that starts late or changes nodes, and every unpaid request, would still pay for the replay. |
| One map from terms to receipts, beside the replay memory | Not built. It adds a cache miss to each payment's execution, and must be undone by revocations and carried by snapshots. |
| Keep the decoded partial blocks | Each sale still scans the whole chain's receipts. It was kept for tills of 248c536e, up to 40,000 payments a second, until [those were refused](refusing-old-programs.md). |
| **A hash table for each partial block** | Chosen. It costs 6 bytes and 33 ns a payment (`BenchmarkTable`, AMD EPYC), beside the path of execution. |

A table never changes. A search walks back from the head by the parents' hashes, through at most about 600 tables, so revocations and restarts need no code of their own.
A missing table is made from the history, once for all tills. If the history lacks it, the answer is `pruned`, never `expired`. Waiting tills are tried on each new table,
and not each payment on the tills. Tables are kept for 150 s, which by arithmetic is 225 MB at 250,000 payments a second.

The same table finds declined attempts. They are told, and do not end the wait: a till cannot tell its customer from a stranger who saw the code.

## Result

One validator at 25,000 payments a second, and a read node on four cores of an otherwise idle 32-core AMD EPYC. One Go client made 1,000 sales a second for 10 s, and each customer
tapped after 2 s. Three alternating runs each, timed from the tap to the locked receipt:

| | 248c536e | f1d1ced1 |
|---|---|---|
| tills with a receipt within 28 s, of 10,000 | 43 / 47 / 47 | 10,000 each time |
| their median, ms | 6,151 / 5,707 / 5,223 | 74 / 74 / 73 |
| their p99, ms | 27,793 / 27,581 / 27,812 | 127 / 125 / 127 |
| the read node's processor time, s | 116 / 116 / 115, in 40 s | 4.2 / 4.3 / 4.1, in 12 s |

On an idle chain of three validators, 15 SDK tills had locked receipts after 38 to 125 ms, and heard of declines after 42 to 99 ms.
At 5,000 payments and 40 sales a second, all 400 tills of 248c536e had a receipt at a new node, with a median of 160 ms, where half had none at an old one.
That cost the node 11 s of processor time, against 1.2 s for new tills (one run each, on a shared machine).
Neither 250,000 payments a second nor 25,000 connections was measured.
