# Putting the house in order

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

## Left as it is

- `validator/forward.go` and `relay/uplink.go` each keep a table of payments that wait for an answer. One table could serve both.
- A sleep that ends with its context is written out in `backfill`, `load` and `peer`. Sharing it would take a package with no subject.
- "History" is both a node's old blocks and the record of a run, and "verdict" both a lane's answer and a send's fate.
- The documents say "read node". The command and its package say `reader`.
- `audit/` repeats the protocol and the checker on purpose.
- The module is named `kestrel`, so another module needs a `replace` line to import `client`.
