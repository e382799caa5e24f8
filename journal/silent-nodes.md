# Silent nodes, for clients that are new, idle or quiet

> Area: clients. Racing dials, and a watchdog for tills and quiet subscriptions.

## The problem

Hedging serves a client that pays all the time. Phones and small tills do not. With frozen read nodes, on real processes at 248c536e:

| client | wait | cause |
|---|---|---|
| a new wallet, its first node frozen | 3,080 ms | It tried its nodes in turn, for 3 s each. |
| an idle wallet or till | 530 to 1,520 ms | Each step met the silent node afresh. |
| a subscription, four of eight frozen | the whole freeze | It always asked the same three others. |
| a quiet subscription | 2.5 s, or the whole freeze if three froze | It had only its heartbeats. |

## What each change gains

| change | gain |
|---|---|
| Dials race, with a head start of 100 ms | A new wallet's median fell from 3,080 to 158 ms. |
| The question for the time races too, and a node that leaves it unanswered gets no payment until it answers a status | An idle till and then an idle wallet, each meeting the node, took about 300 ms together, against 85 without it. |
| Each unanswered look asks twice as many nodes | Alone, the longest gap fell from 5,087 to 316 ms with four of eight frozen, and from 5,134 to 612 with five. In TypeScript: 320 and 618. |
| A watchdog asks the node for its status every 250 ms during a sale | A till or a quiet subscription goes on within 450 ms, or 550 with four of eight frozen (recorded cases). |

## Options that were not built

- **Faster heartbeats for every quiet subscription.** Their writes are what such subscriptions exist to save, and most shops have no customer most of the time.
- **Short holds for each question about a request.** A gateway would repeat thousands of questions. One watchdog serves all waits at a node.
- **Dialling all nodes at once.** It would always cost every node a handshake. With a head start that happens only on slow links.

The price: a quiet subscription knows of a sale only if the same client made the request. Otherwise it left a frozen node after 1.35 s, so [faster heartbeats were built after all](taps.md).

## Many calls of the SDK's `pay` at once

Of 10,000, between 7,747 and 8,804 expired at 248c536e. A trial queued the calls, with 256 sending and 512 asking at a time, and sends before questions.
In one run through three validators all 10,000 were final in 4.9 s. It is not merged: the SDK's tests `pay` and `backlog` did not finish with it.
