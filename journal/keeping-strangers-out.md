# Tokens, and whom a node dials

> Area: clients. Bearer tokens with their own limits, and gossip only within trusted networks.

**The problem.** A review found that anyone could use any node, limited only by address, which means nothing behind a proxy. Anyone could also link to a node and
advertise any URL. The node passed it on, and read nodes then sent requests to it, private addresses included.

**Authentication.** These were weighed on paper.

| option | verdict |
|---|---|
| Client certificates | Rejected. Browsers and Ethereum wallets handle them badly, and a proxy that ends TLS loses them. |
| A challenge signed with an Ed25519 key | It cannot be replayed by the node that sees it, which is better. But curl, Prometheus and stock Ethereum tools cannot do it. |
| **Bearer tokens, listed by hash in a file** | Chosen. Every tool can send one, and checking it is one hash for each request or WebSocket. |

The check is made on the HTTP request, so JSON calls, binary sends, Ethereum's calls and the relay link are covered alike. A token is a source for the limits that
addresses already had, so there is no second limiter. It binds a request and not a connection, because a proxy sends many clients' requests over one.

Requiring a token would have been little use if strangers could hold all 16,000 connections without showing one. When a node is full, a new connection now
replaces the oldest on which no request has got in.

**Dialling.**

| option | verdict |
|---|---|
| Dial only the seeds | Safe, but a validator feeds four read nodes, so no tree could form. |
| Believe an advertised address only if it is the caller's own | A stranger can still become a relay, and then refer its followers anywhere. It also breaks behind NAT. |
| Refuse private addresses, as web services do | Backwards here: a consortium's nodes often are on private addresses. |
| **Gossip only from, and only about, a list of networks** | Chosen. |

Both halves are needed. Checking only whom we dial would let a stranger name a database inside the list. Checking only who speaks would trust every relay's word.
The dialler checks the address after the name has been resolved, so DNS cannot get around it.

The default list is the loopback and private networks, so that the devnet and a private deployment need no setting. That leaves a hole, which the threat model
states: a stranger who arrives from a private address, as through a proxy, is not seen as one until the operator narrows the list or requires tokens.
