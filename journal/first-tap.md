# A new process's first tap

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
