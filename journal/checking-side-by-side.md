# Checking histories side by side

> Area: testing. A check of millions of refusals, several times as quick.

**Problem.** A run on 60 hosts with a power cut left 35 million sends and 9,000 faults, and their check took 18 minutes on one core. Most of the sends were refusals.

In a profile of a smaller history, the clients' part went to decoding each refusal's JSON, and to finding its excuse. That tried every fault of the last half minute, and counted the majority anew for each.

| change | why it finds the same |
|---|---|
| Each history of clients is checked on its own goroutine, and the notes are added up in order. | They share only caches, and a payment's flags and earliest times, whose order does not matter. Of two verdicts in one millisecond, the one without an excuse now counts, which is stricter. |
| A refusal's text is decoded once. | |
| Only the faults that can be felt are tried as excuses. | No other ever was one. |
| Whether a majority was ready is looked up in a step function. | A test compares it with the count at every edge. |
| The last excuse is tried first. | Any one is enough. |

Alternating runs on a quiet 32-core machine. The history has eight hosts, 258,260 payments among a million accounts, 2.7 million sends around a halt, and 3,003 faults. The last change came later, and is not in these figures.

| seconds | before | after |
|---|---|---|
| one core, which shows the cheaper refusals alone | over 70, three times | 37.2 / 35.7 / 37.7 |
| eight cores | over 70 / over 70 / 68.4 | 15.3 / 14.2 / 16.1 |

Runs were cut off at 70 s. The one that finished before the change printed the same report, byte for byte, with its 2,295 violations. The history of 35 million was not kept, so it was not checked again.

**What stands in the way.** The chain is executed on one goroutine, by the plain reference ledger, which is the point of it. In a history with few refusals that was 7 of 10 seconds: 40% in its rules and their maps, and a third in state roots, whose number is bounded.
A single history, as `bench` writes, gains only from the cheaper refusals.
