# Clients and indexes at the end of a chain

> Area: consensus. Clients poll for nothing, stop at a signed end, and go on only when the successor is named. An index counts on through both chains.

## The problem

A forced restart undid final blocks under the same chain id, and the validators that it removed could run on with true proofs. So both clients asked every node for its status every 5 s,
and held each locked answer until a round had ended. A new or idle client waited 1 s beside a silent node, and up to 4 s beside a busy one. After that it believed its node anyway.
Four of the clients' known issues came from there, or from the other two ways to give up history.

Now a loss takes a signed end and a successor with a new id. This entry is about what clients do then.

## Decisions

**No polling.** An end is proven by any node that has it, and an ended node answers nothing else. The poll could only help a client whose own nodes run on unaware, and even then it failed open.
That case is now a stated limit. `TestNoAnswerWaitsForASilentNode` holds the gain: a first locked receipt beside a silent node took 1 s of virtual time, and now takes under 50 ms.

**Adopting is pinning.** `Adopt` takes the successor's id from its caller, and returns a new client. We did not let it take the id from the error: a light client learns of new operators only
with an epoch, so retired keys and one lying node can show it a false successor. For the same reason a later epoch lifts an end whose signers it shows to have been replaced.
`kestrel pay URI` pins the request's chain, which would have let any shop's QR code adopt for the user, so it refuses a successor without `--chain-id`.

**The usual calls answer for the ended chain.** The alternative was `ErrWrongChain` and a separate look-up. But every wallet already pays its saved purchase again after a crash,
and already pays afresh after `ErrExpired`. So `Pay` gives the old receipt or `ErrLost`, which is an `ErrExpired`, and no recovery code changes.
The trap was `Await`: an id does not name its chain, so a successor would call a kept purchase expired. It now asks the parent's nodes, and is undecided without them.
Nodes guard against that too, by answering `pruned`. That first left every unpaid purchase of a successor's first minute undecided, so clients that ask the parent now say `ignore_parents`.

**A kept receipt needs a path to the base.** A fork's losing side has true certificates below the base, so comparing seqs is not enough. That a purchase is lost has no proof, and takes two nodes' word, like an expiry.
Each side may also have begun epochs of its own, so a receipt is verified by the epochs of the node that gave it.

**Old requests are looked up, not scanned.** A scan took a connection and a minute of events for each, and every shop asks at once: 900 requests opened 1,803 connections.
`kestrel_request` with `after_end` shares one connection to each node.

**The index counts on.** A successor's seqs begin at 1 again.

| option | cost |
|---|---|
| a new database | refunds could exceed a payment, and histories and endpoints would be split |
| renumber the old rows, or add the chain to each key | rewrites every row and index, in the middle of a disaster |
| **add the base's seq to the successor's** | one conversion where events enter, and one where answers leave |

Shops are told of lost payments only in the transaction that adopts, after the index has fetched the kept side. A wallet retries, so one purchase can be on both sides of a fork.
Telling shops while rewinding would have revoked it, and they would then have dropped its second announcement as a repeat.
The message is a `payment.revoked`, so that handlers which already undo a payment need no change.

**An index that crashed waits for a node.** It cannot save a conflict if its database and its folder both fail. But it can know that it did not stop cleanly.
The price is that an index which crashes during a halt answers `behind` until the halt ends.
