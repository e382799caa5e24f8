# Paying many rows, each once

> Area: clients. Rows that are paid once without a local file, one proof for a payroll, and 10,000 calls of the SDK at once.

## The problem

248c536e had no command for a payroll. One of 10,000 written by hand took 8 s through validators and 65 s through read nodes with the limits of `deploy/`,
and a till at the same address went from 115 ms to 3.5 s. After a crash, nothing said which rows were paid.

## Remembering the rows

| option | why not |
|---|---|
| A journal beside the file | It fails on another machine, and for two runs at once. |
| Ask an index, as refunds do | It needs a trusted index, and two runs race unless they agree on each expiry. |
| A record for each row, for good | The state would grow with every salary ever paid. |
| A record for each row, for 35 days | On day 36 the same command would pay everybody again. |
| **That, and one record for the payout, for good** | Chosen. It takes 88 bytes, and the ledger refuses the id once it has forgotten the rows. |

## Files that change

A row is named by its payee, amount and reference, and not by its line, which sorting changes. Equal rows are numbered.
A corrected amount would be a new row, and so would the reference `007` once a spreadsheet has made it `7`. So the payout's record counts its paid rows,
and a run that cannot find them all in its file sends nothing. That check alone is out of date as soon as another run pays.

| option for two different files at once | why not |
|---|---|
| Leave the amount out of the name, and rank like rows by amount | Built first. An added row shifted the others' ranks, and 10.00 was paid twice. |
| That, and pay one rank after another | Built next. It still paid twice beside a declined row, beyond rank 32, and for `007` against `7`. |
| Only put the amount in the name | A row whose amount is corrected during a run is paid with both amounts. |
| Bind the id to its first file | A wrong address could never be corrected, and no row added. |
| **Put the amount in the name, and let the ledger repeat the check** | Chosen. It adds 12 bytes to a row's payment, and 4 to its record. |

Each row carries a hash of its file's rows, and the number that its run found paid. The ledger changes to another file only if that number is still the whole count.
It costs two things. A refusal gives the number and total of the paid rows that are missing, but no longer the line of a changed amount.
And if the first of two equal rows is declined and the second paid, both must stay in the file.

## Hiding the other rows

That hash is in each payee's receipt, and at first had no salt. In a payout of two rows, one payee could find the other's salary by trying amounts.

| option | why not |
|---|---|
| A salt that is stored on the chain | Some row must bring it there, and that row's payee sees it. |
| A random list for each run | A run just after a crash can be stopped by the crashed run's last rows. |
| That, and a run that is overtaken plans again | It cannot tell a crashed run of its own file from a finished run of a shorter one, and would pay a row that had been taken out. |
| **A secret from a signature that is never sent** | Chosen. The ledger is unchanged, and one Ed25519 key gives one file the same list on any machine. |

Other keys do not sign the same way twice, so their secret is random. Two runs of one file can thus have different lists, as they do with different keys.
So a run that is overtaken waits for the other, and succeeds if that pays all its rows. If the other dies, it takes one more run.

## Who may use an id

At first the right `pay` covered payouts. So a gym's mandate could pay a millionth under `salaries-2027-02`, and the real payroll was then refused.
Separate ids for each key would cure that, but a payout that is finished with a replaced key would pay everybody again. Barring all limited keys would leave a clerk without a budget.
So payouts have a right of their own.

## What an id costs

This is not solved. An id's record lasts for good, and counts against the free share like records that end. None of these cures was built:

| option | drawback |
|---|---|
| Let it expire after some years | The same command then pays everybody again, silently. |
| Put a date in the id, and refuse old dates | The payer must give the date. A default of today would pay again tomorrow. |
| A filter of fixed size for each account | It refuses more and more fresh ids as it fills, and many accounts still fill the free storage. |
| No free share for ids | It needs another count in each standing, and an account could never pay out its whole balance. |

## Speed

The count of paid rows, with their total, also proves the whole payout in one proof. A row then costs a send and one question without a proof: 2 calls, where `Pay` cost about 100.

Three validators, two read nodes, an index and the clients shared three cores. All calls went through one read node with a limit of 5,000 a second. One run each:

| | time | ten taps a second from the same address: median, worst |
|---|---|---|
| no payroll | | 87 ms, 121 ms |
| `kestrel payout` of 10,000 | 7.8 s | 94 ms, 140 ms |
| the same again, with all rows paid | 1.0 s | |
| `payOut` in the SDK | 8.4 s | |
| `Pay` by hand, 200 at a time, with a fresh proof counted as 4 calls | 330 a second | 101 ms, 11.4 s |

## 10,000 calls of the SDK's `pay` at once

About 82% expired: the one thread asked for and checked receipts while other purchases waited unsent. A first cure bounded the payments in each stage, and paid all in 4.9 s.
But a stalled node could then hold every place. The queue now only orders the work, 64 steps for each turn of the event loop with sends first, and waits for no node.
All were paid in 8.5 and 8.9 s, through the validators on those three cores.

## A till beside a payroll

**Problem.** A payout paces itself, but a plain loop over `Pay` does not. Behind a read node with the limits in `deploy/` (5,000 calls a second for one address),
256 workers used up the rate, and a till at the same address lost every race for what trickled back.

| option | slowest tap | the loop |
|---|---|---|
| one rate for the address | 9.2 s and 9.1 s | 312 and 302 a second |
| each connection may overdraw a fiftieth of the rate, and all together a tenth | 0.47 s | 256 a second |

These are single runs of 18 s over TLS, with eight nodes, an index and the clients on four cores of a busy machine.

**Choice.** The overdraft. It is looked at only for a call that would be refused, so other calls pay nothing for it. What is overdrawn also counts against the address,
so the busy connection waits for it. Fair queues for each connection were not built: they would add a lock to every call.

**Not solved.** Five or more greedy connections can use up the overdraft too. And the loop stayed slow, because each payment asks for a proof, which counted as 4 calls, or as 50 once it was late. [That price has since fallen.](taps.md)
A payout proves all its rows at once, and paid 10,000 in 8.6 s through the same node, with a slowest tap of 212 ms.
