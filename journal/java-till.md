# A Java library for tills

> Area: clients. A narrow library for Android: its own Ed25519, HTTP in place of a WebSocket, and what a frozen lane costs it.

Real tills run Android, and Kestrel had no library for it. A trial till of 128 lines paid, but took 850 ms past a frozen lane, and followed neither revocations nor changes of validators.
[`sdk/java`](../sdk/java) does that one job. No Android device has been tried, so every figure is from JDK 17.

## Choices

| question | choice | why not the other |
|---|---|---|
| the connection | HTTP POST, with one wait at a time for each tap | Neither Java 8 nor Android has a WebSocket client. HTTP cannot name the client's version, so the till takes no card once most of its nodes keep an epoch from it. |
| Ed25519 | its own, on `BigInteger`, which can be replaced | Older Android has none, the JDK cannot derive a key from a saved seed, and its check is stricter than the validators'. A test compares the signatures with the JDK's. |
| threads | one loop for all decisions, and a blocked thread for each call | A thread for each tap could not play the recorded retry cases on a virtual clock. The loop plays all of them. |
| receipts | the till computes the leaf from its own purchase | Reading a node's whole receipt needs every kind of payment. |
| epochs | it never gives up one that it knows | Only a restart asks for that, and version 5 has none. |

`sdk/java/check` holds the jar to a list of packages. Once, the library was also compiled against Java 7's API, plus lambdas, which stands in for Android 5.

## From the card's signature to a proven 'paid'

`sdk/java/check latency` ran five validators and the till on four cores of a busy machine, over loopback, with no other payments. The time includes two syncs of the saved tap. The target is 300 ms.
The till's first validator is frozen just as the card has signed. Each cell has the median and the worst, in ms.

| case | taps | the other libraries' limits | with a status beside the send | the same, again |
|---|---|---|---|---|
| all is well | 80 | 89, 197 | 74, 143 | 87, 145 |
| frozen, at a till in use | 20 | 370, 533 | 112, 181 | 157, 196 |
| frozen, at a new till's first tap | 11 | 369, 399 | 143, 196 | |
| the same, with each validator in turn | 20 | | | 144, **310** |

The limits for hedging missed the target. A new client waits 250 ms for an acceptance, and each hedge raises that, which suits a lane that is slow and a client that pays often.
But a frozen node answers nothing, while a slow lane still tells its status at once. So the till now asks for that beside each send, and hedges if neither has come after 50 ms plus two round trips. That costs one call for each send.

The machine was busier during the first column, so not all of the gain is the rule's. In the second, two of the 20 taps took under 35 ms, so the till had probably not yet returned to the frozen node.
The runs do not record who was proposing. If that validator freezes, every lane waits for the next, and no till can help. That may be the tap of 310 ms.

## The same rule in Go and TypeScript

Those clients ask for the status only if half of the time passes without any answer, so a usual send costs no call. A client whose usual limit is hardly longer, as a busy one's is, does without the rule.

These are new Go clients at ten real validators over loopback, from the tap until the till has a provisional proof, in ms. The SDK's rule has been tested only on a virtual clock.

| the first validator | taps | before: median, worst | after |
|---|---|---|---|
| is frozen before `Connect`, on a quiet machine | 36 | about 170, 219 | about 170, 221 |
| is frozen before `Tap`, there too | 36 | about 166, 219 | about 169, 218 |
| freezes after `Connect`, each in turn, on three busy cores | 20 | **329, 388** | 150, **306** |

The race to connect had already met the first two. A first attempt at the last row showed no cost at all. It froze one validator again and again, which we take to have made it call itself slow, so that clients passed it over.
