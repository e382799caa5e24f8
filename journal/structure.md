# Putting the house in order

> Area: releases. Layers, words, and the test that holds them.

The packages were written side by side, and `internal/` ended as a flat list of thirty-three. Their imports already pointed one
way, but nothing showed it and nothing held it. They now lie in five folders, `state`, `protocol`, `transport`, `node` and `lab`,
and `internal/boundaries_test.go` holds the rule. A folder for all the pure packages was the first idea. It fails because `genesis`,
which reads files, sits between the pure `ledger` and the pure `replica`, so two folders would have imported each other.

Following a payment and a revocation through the code turned up no path that doubles back, but five words with two meanings.

| word | still means | and no longer |
|---|---|---|
| link | a connection | an executed partial block: `replica.Executed` |
| door | where a validator admits payments | the API's count of connections: `lobby` |
| standing | how far a validator's memory can be trusted | what a read node vouches for: `outlook` |
| report | the result of a run | the part of a status that peers act on: `stance` |
| audit | the second checker, `audit/` | the package behind `kestrel verify`: `verify` |

`golang.org/x/tools/cmd/deadcode -test ./...` (v0.54.0) found nothing unreachable.

Two tests had lost something as the code changed under them. When a frame's row was split into a header and runs of receipts,
the test of damaged stores went on damaging only the header. And the backfill's fixture committed sub-blocks a batch ahead of their
frames, so a crash could leave bodies lying in a gap that the backfill was meant to fill. Both are mended.

The feed's property test failed now and then, and was right. A subscriber that was owed two blocks' final events, and moved to a node
that held only a snapshot of the second, got one of them. It now gets a reset, to the first final block beyond its lock, so that it is
told no receipt twice. The tests and the API's description had been loosened to allow the skip, and are strict again.

## A second reading

One path did double back: a payment entered through `rpc` and left through it, and that package of 2,800 lines held both the calls and
the subscriptions. Those are now `stream`, which knows a replica and a socket, and nothing of calls. Both use `encode`. Go's profiles,
which `rpc` also served, went to `daemon`.

| was written | times | is now |
|---|---|---|
| a table of payments that wait for their lane's answer, with its expiry | 2 | `transit.Table` |
| a sleep that ends with its context, as a function | 4 | `wait.For` |
| the table between a payment's states and the levels | 3 | `api.StateAt` and `State.Level` |

The first reading left the sleeps alone, for fear of a package with no subject. But they had three names by then, and more copies lay inline.
The relay's table had a closed state, so that nothing joined it after its link ended. The shared one needs none: a send on a dead link
fails, and takes its entry back.

A verdict is now only final or dropped; what a lane says at once is an `answer`. A share is only a share of payees, and a connection's
part of the node's room is its `quota`. A revocation is the event, and what it takes back a `revokedFrame`.
[The architecture](../docs/glossary.md) lists the words.

## A third reading: state, the simulator and the checker

`genesis` also held key files, so a wallet loaded its key through it. Those are now `keyfile`. An image's balances and nonces had the same
encoding written twice, and share `sparseList`. The replica decodes most rows through `load`, and packs a receipt's seq and index in `place`.
The simulator had its own meanings for batch (a sub-block), backfill (catching up) and audit (its checks), and has them no longer.

## Left as it is

- A node has a history, and so has a run. The second is in a flag and a command that scripts use, and is the usual word among checkers.
- The documents say "read node", and the command says `reader`. Its package and identifiers follow the command.
- `rpc` and `peer` each have a lobby that groups connections by address. One refuses newcomers and the other evicts, so they share six lines.
- Replay is both what the ledger's memory guards against and what a start does with stored frames. Each is the usual word.
- `audit/` repeats the protocol and the checker on purpose.
- The module is named `kestrel`, so another module needs a `replace` line to import `client`.
