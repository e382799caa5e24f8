# A new process's first tap

> Area: clients. A node answers a new client's first calls before they arrive, and a payment can go with the upgrade.

With TLS and a round trip of 60 ms, a wallet that had just started took 414 to 496 ms in 248c536e. The aim is a median of 300 ms.
Connecting takes three round trips, and the client then spent one on the genesis and the status before it could sign.

| option | result |
|---|---|
| Keep the genesis from the last use | Not built. Every app would have to store it, and the wallet still needs the node's lane and the chain's time. |
| Put the answers in the headers of the upgrade | Not built. A browser cannot read those. |
| **The node answers the two calls with its upgrade** | Chosen. The client still sends them, so it need not know whether the node is new. |

Each run made 21 taps with a new Go client, through a proxy that adds TLS and the delay. Three validators, two read nodes and the clients shared three cores.
The till had no delay, and the time to start a process is left out.

| median to a provisional receipt, ms | before | after |
|---|---|---|
| at the till | 376 | 302 / 310 / 303 |
| at the wallet | 407 | 333 / 340 / 334 |

So the aim is narrowly missed. Of what is left, 210 ms pass before the send reaches the node.

## Sending with the upgrade

The chain takes about 76 ms, so three and a half round trips there and a half back cannot be under 316 ms. One round trip had to go.

| option | result |
|---|---|
| Ask for the receipt together with the send | Not built. The acceptance is back before the median receipt exists, so it gains nothing there. |
| Post the payment over HTTP while connecting | Not built. It costs a second handshake, and a second HTTP client in a cold process. |
| TLS early data | Not built. A script in a browser cannot ask for it. |
| **The payment goes in the upgrade, as a subprotocol** | Chosen. A browser can set that header, and an older node gets the same call as usual. |

A signature names a lane, so `Tap` takes that of the wallet's last receipt. It signs ahead only on a pinned chain, and only a purchase that the request alone fixes.
That is then the same as an earlier call of `PayRequest`. Each node in the race to connect gets the payment, which costs a slow link one more send.

| median at the till, and at the wallet, ms | Go | SDK |
|---|---|---|
| connect, then pay | 310, 346 | 340, 415 |
| `Tap` | 244, 282 | 260, 336 |
| and OpenSSL checks signatures first | | 276, 327 and 282, 324 |

These are single runs of 21 taps, on five cores of a shared machine. [Runs on a starved machine](taps.md) were slower. OpenSSL's gain shows only in the gap between till and wallet, which fell from 76 ms to 51 and 42.
The SDK still misses: cold Node takes 20 ms to begin dialling, 20 more in the handshakes, and 15 before its first question.

## What was open at commit 55fcbc4c

With TLS and a round trip of 60 ms, a new Node process's first tap takes over 300 ms. Four round trips take 240 of them. Shown by the SDK's `first-tap.test.ts`, which counts those.
