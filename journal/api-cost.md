# What a send costs the node that takes it

> Area: clients. What a send costs, and which libraries parse it.

Every validator checks every signature, but only one parses the request. The aim was 10 µs for that.
The starting design had measured 31 µs a call for a bare WebSocket and 61 µs for go-ethereum's `rpc`.

## JSON

One core, one run of 150 ms each, in µs:

| | parse a send | encode its answer | encode 100 receipts | decode 100 receipts |
|---|---|---|---|---|
| `encoding/json` | 9.0 | 1.7 | 108 | 448 |
| `go-json-experiment/json` | 1.8 | 1.6 | 138 | 169 |
| `segmentio/encoding` | 1.4 | 0.7 | 82 | 99 |
| `bytedance/sonic` | 1.3 | 0.6 | 55 | 99 |
| `goccy/go-json` | 1.1 | 0.5 | 50 | 84 |

The standard library would use the whole budget. I took `go-json-experiment/json`, the slowest of the rest:
it is the code behind `encoding/json/v2`, it refuses duplicate names and bad UTF-8, and the others get their
speed from `unsafe` or generated machine code, which is a poor trade on a public port for under a microsecond.
`segmentio` also ignored `omitzero`, and so sent a level that does not exist.

The JSON-RPC envelope is ours, in about 300 lines. I did not time the framing libraries beyond the figure
above. Their handlers return the answer, so a call that waits holds a goroutine, and a gateway that waits for
finality on 100,000 sends a second would hold about as many. Here a waiting call is an entry in a map.

## The guess that was wrong

I expected parsing to be the cost. Most of it was waking threads and making system calls. `BenchmarkSend`
gives the node's whole CPU time for each send on one connection, with the client in another process and a lane
that answers at once. The 32 cores were busy with other work throughout, which inflates all of these:

| µs a send, at so many a second | 5,000 | 25,000 | 100,000 |
|---|---|---|---|
| one write for whatever is queued | 107 | 41 | 19 |
| a busy socket also lingers 0.5 ms between writes, at both ends | 82 | 27 | 14 |
| the commonest spelling of a send also skips the parser (median of three) | 67 | 22 | 10.6 |

So the aim is about met where it matters, on a busy node, and missed on an idle one: the totals fit about 8 µs
a send plus a third of a core for waking up every millisecond. A refusal costs about the same as an acceptance,
not less, because the payment is decoded and looked up before the lane can refuse it.

The WebSocket library flushes after every message. Rather than replace it, `internal/transport/socket` puts a cork under
it. The three hand-written encoders and the one hand-written parser are each held to the library by a
property or fuzz test.
