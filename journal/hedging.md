# Clients that hedge, and leave silent nodes early

> Area: clients. Clients that hedge, and leave silent nodes early.

The rules for stale answers and for refusals have [changed since](multiplied-sends.md).

## The problem

A node that freezes or loses power says nothing. The Go client and the SDK waited 1.5 s for it, and the load's own wallets 300 ms for
every purchase, for as long as the node was gone. A payment that a validator accepted just before it was cut off waited for its verdict.
But an [earlier load generator](load-under-overload.md) had shown that sending again after a fixed 300 ms multiplies an overload.

## The design

[Retries](../internal/retry/README.md) has the rules. In short, a client sends a purchase through another lane when a wait is long compared with
those that it has measured, and pays for that from a budget. A subscriber moves when another node is two partial blocks ahead of its silent one.
The rules are one pure package, which the load runs too with `--clients shipped`. The SDK has a copy, with tests of its own.

Two other designs were weighed and not built. Asking a second node whether the chain is moving, before hedging, would save the useless hedges during a
failover, but would delay the useful ones by two partial blocks. A shorter fixed timeout for shops would move them all at every failover.

## Measurements

All are single runs on one 32-core machine, with 40 validators, `--regions`, 5,000 purchases a second and seed 1. Other work kept its load average
between 25 and 250, so small differences mean nothing. The figure is the p99 of 'paid' in the worst second, in ms. 'Never' means that over 1% of that second's purchases were dropped or refused.

Four versions were tried on `many-vanish`, where 19 validators vanish at once:

| version | worst second | slowest purchase |
|---|---|---|
| the plain wallets | never, then about 500 for five seconds | 156 dropped |
| 1. At most three hedges, each paid for | 4,984 | 5,652 |
| 2. At most six; passing on an unaccepted hedge is free | 967 | 3,137 |
| 3. Half of the budget is kept for unaccepted sends | 875 | 1,218 |
| 4. Hedges try nodes side by side, and prefer those that answer | 506 | 549 |

After version 3 I guessed that the growing limit for each further hedge was to blame. Keeping it flat gave 861 and 878. A history then showed the cause:
one client met six dead nodes in a row, and all its purchases passed through them one after another, at 120 ms each.

Trying nodes side by side was at first measured alone, and gave 4,564. In that run the chain itself was silent for 1.1 s, and live validators refused 7,471 sends as cut off. My explanation is
that clients then suspected every node, and chose those whose failure was oldest, which were the dead ones. Version 4 prefers a node that
refused to one that was silent. A unit test covers that, but the run of version 4 had no such long silence.

| scenario | plain wallets | shipped clients, version 3 |
|---|---|---|
| no fault, 15 s | | none of 75,000 sent twice; p99 185 |
| a region vanishes | about 490 for five seconds | 219 |
| `frozen-proposer` | 458, and about 400 for four seconds after each fault | 467, for one second |
| `flapping-cuts` | never, for 13 seconds; 8,469 dropped and 7,207 refused | 2,836; none dropped or refused |

When the proposer freezes, the worst second is the chain's own silence of 410 to 470 ms, which no client can shorten.

## What is not solved

**Retries after refusals cost capacity.** Four validators and two read nodes on four cores were offered 100,000 purchases a second for 8 s, from other cores.
With the plain wallets, which never retry a refusal, 42,118 a second finalized and the slowest verdict took 1,170 ms. The shipped clients try until the purchase
expires, and were refused 2.3 million times instead of 0.47 million. They completed more purchases (447,186 against 336,946), but over a longer
time: 25,434 a second, with a slowest verdict of 1,825 ms. Pauses that double do not prevent this. A budget for retries would not help against a crowd of
separate phones either. Cheaper refusals, or longer `retry_after_ms` hints, might.

**The load's shipped clients are busy ones.** Each stands for all the wallets of one validator, and learns from all their purchases. A phone that pays once a day
learns nothing in advance, starts from a limit of 250 ms, and must open its second connection. That case was not measured.

## Purchases that were lost after a halt

On separate hosts the shipped clients lost up to 386 purchases when the chain halted for 3 s, although a purchase lives for 10. They were refused as cut off 4.8 million times in that run.
A history from one machine showed the path of each lost purchase, and the rules explained it:

1. In a halt every node becomes suspected. Version 4 above then prefers a node that refused to one that did not. But a node whose receipt was merely slow had not refused,
   so the nodes that were cut off ranked above those that were accepting payments. Failures now have three grades: slow, cut off and silent.
2. A purchase that was refused as cut off went to the next node at once, for a whole lap of up to 40. It now pauses if that node has just refused too.
3. When the lanes reopened, the crowd was an overload. The oldest purchases had the longest pauses, of up to 3 s, and slept through the end of their lives. A pause is now at most a third of the life that is left.

In three alternating runs of `majority-needs-laggards`, together with [a shorter halt](returning-validators.md), no purchase was lost, against 0, 0 and 285. Refusals as cut off fell from 700,000 to 860,000 to between 330,000 and 410,000.
No client can save a purchase if the halt and the overload after it outlast its life. In the history, the lanes took 2.6 s after the halt to accept their usual rate again, which is [admission's](admission.md) part.
