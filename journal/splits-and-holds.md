# Splits and holds

> Area: clients. An amount is always what its payee receives, and a hold remembers its captures. What fees and ten million holds cost.

The ledger knew one move, from one payer to one payee. A trial as a processor showed the cost: a pump took 100.00 and refunded the rest,
a marketplace's three payments ended as paid, declined and paid, and nobody could earn a fee. [The guide](../docs/payments.md) says what was built.

## Decisions

Only the chosen options were built.

| question | options | chosen, and why |
|---|---|---|
| What is a split's `amount`? | the price, as the tests' own kind had it; or the payee's part | **The payee's part, and 0 for a hold.** The previous release's streams check no id, and ignore members that they do not know. With the price there, a stranger could pay 100.00 with 99.99 going to itself, and an old till would read 100.00. |
| What stops a partial capture that is signed afresh? | its id; a step number; the index, as for refunds; its reference, in the hold's record | **The reference.** An id is forgotten in a minute. A program that crashed would read the next step number, and take twice. The index cannot bind the ledger. It costs 48 bytes a step, so there are at most 32. |
| Does a closed hold leave a record? | until its deadline; no | **No.** At 8,000 holds a second for a day, that is 700 million records. A repeat takes nothing either way, but needs an index to find its receipt. |
| A capture overtakes its hold | decline it; park it; make it void | **Void,** while the hold's id is neither used nor expired. A decline uses up the id, and a parked capture would need a second receipt. |
| A fee on a partial capture | the shop's choice; all of it first; in proportion | **In proportion,** in cents, and enforced. All of it first leaves the shop nothing of a small capture. |
| Rounding a fee over several captures | each step alone; the running total, each part alone; the running total, each part from what the earlier ones leave | **The last.** With the first, 10.00 in 33 steps paid 0.01 of a fee of 0.30. With the second, two parts are both due a cent of the last cent, which could then never be captured. Even so a tiny step may be all fee, so a capture may leave its payee nothing. |
| A capture whose dues another has changed | let it overpay; record what each part has had; decline it | **Decline it,** and the clients sign it again. It names the parts that it raises on purpose. (One flag for all parts let a race overpay the others by a rounding step.) A record would set a tip off against later fees. |
| An expiry | a receipt; none | **None,** so a million expiries add nothing to a block. Statements and `eth_getBalance` therefore count held money as the payer's. |

## What a fee in every payment costs

Three cores of a shared AMD EPYC, two runs each, except the ledger's one before.

| for each payment | plain | with a fee, at first | change | after it |
|---|---|---|---|---|
| the index on SQLite (`BenchmarkApply`) | 33 to 36 µs | 107, 109 | the payment's own row stands for payer and payee | 55, 63 |
| a client's decoding (`BenchmarkDecodeReceipts`) | 3.2 to 4.3 µs | 7.2, 7.3 | details are read without a second JSON decoder | 4.4, 5.3 |
| the ledger's execution, among a million accounts | 0.28 to 0.35 µs | 1.17 | parts are read in place | 0.78, 0.81 |

## The retail mix

`kestrel bench --duration 10s --accounts 1000000`, with four validators, four read nodes and the load on one 32-core machine, three runs each in turn:

| mix | rate | 'paid', p50 | p99 | a validator | a read node |
|---|---|---|---|---|---|
| plain | 100,000 | 149, 123, 125 ms | 424, 242, 242 ms | 35 to 36 µs | 3.5 to 4.6 µs |
| retail | 70,000 | 145, 146, 145 ms | 229, 226, 235 ms | 40 to 41 µs | 9.0 to 9.3 µs |

Neither limit was searched for there. Worse runs:

- With three validators and a read node on three cores, plain had a p99 of 185 ms at 28,000 a second. Retail had 179 ms at 14,000 and 269 ms at 20,000, and was overloaded at 28,000.
- Before the changes above, and with two read nodes, retail at 100,000 had a p99 of 4.3 to 8.0 s. One of three plain runs had 5.8 s.
- One set of runs at 100,000 was lost to a starved host, on which both mixes were overloaded.

Eight seeds of `--random-faults --strict`, at 1,000 a second for 30 s on five validators, broke no promise. Two mistakes came first.
The checker timed a void capture until a later send settled it, although its client had been told in time that it was dropped: 28 false alarms in one run.
And the load's added keys never signed, which only the linter noticed. The check now counts them.

## Ten million holds

One validator and the load shared three cores, at 25,000 payments a second among a million accounts. The load was patched to place about 10.2 million holds,
of which a million had one deadline. There was one run, and its history was not checked.

| while it sent | 'paid', p50 | p99 | the validator's memory |
|---|---|---|---|
| plain payments, with no holds (25 s) | 103 ms | 209 ms | 0.4 GB |
| only holds (the last 100 s of that) | 163 ms | 541 ms | |
| plain payments, with all of them open (29 s) | 121 ms | 685 ms | 2.7 GB |
| plain payments, as the million expired (6 s) | 111 ms | 230 ms | 2.9 GB |
| plain payments, while those were swept (95 s) | 114 ms | 241 ms | 2.8 GB |

The cause of the 685 ms was not found. In the ledger alone (`BenchmarkHolds`), a hold with a fee and a reference took 249 bytes.
A plain payment's execution took 0.54 µs without holds, 0.47 µs beside ten million, and 1.02 µs during the sweep, which is 5.5 ms more for each partial block.

## Bugs that this found

- The Go client counted every payee's refunds against one payee's part.
- `eth_getBalance` at an earlier block was wrong once a hold had come between.
- An index of the previous release booked splits wrongly without a word. Nodes now stop it, and an index refuses such lists to that release's Go client.
