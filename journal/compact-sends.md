# A compact encoding for sends

> Area: clients. A binary encoding cuts a send to a third, and its answer to a few bytes.

**The problem.** With a validator on a link of 20 Mbit/s, purchases for its lane waited in the wallets' connections until they expired
([full links](full-links.md)). In JSON, a payment of 186 bytes took 458 bytes to send, and its acceptance 345. A busy lane has 6,000 payments a second,
so its wallets alone needed 22 Mbit/s in and 17 out. Even refusing them all would not have freed the link.

## Options

| option | why, or why not |
|---|---|
| JSON batches | They save only the WebSocket's few bytes of framing. Each call still has its hexadecimal payment, and each answer its id and `as_of`. |
| WebSocket compression | Not tried. Keys and signatures do not compress, so at best it undoes the hexadecimal. It would cost processor time for each payment, and a window of memory for each of 16,000 connections. |
| gRPC or another port | Not tried. It needs a second set of limits, authentication and firewall rules, and every answer would still carry its own position and acceptance. |
| Binary batches that each stand alone | Each would repeat the chain's id and the position, which are 32 and about 40 bytes. Most lanes have a few hundred payments a second, so their batches hold one payment unless the client holds payments back. |
| **Binary records that rely on earlier ones** | Chosen. What repeats is said once for each connection, so a send is small even alone, and nothing waits for a batch to fill. |

The records travel on the same WebSocket as JSON-RPC, agreed by a subprotocol, so falling back costs no round trip. The node turns each record into
an ordinary call of `kestrel_send`, and a test holds the two encodings to equal answers. Batching is the socket's: records that are queued while it is
writing share one message. [The API](../api/compact/README.md#compact-sends) has the format.

## Measured

    go test -run '^$' -bench BenchmarkSend -benchtime 1x ./internal/node/rpc

One connection on loopback, 2 s at each rate, with a stand-in for the lane that accepts at once and checks no signature. This is one run on a 32-core
AMD EPYC that had other work (load average 7). Bytes are those written to the socket, so they count WebSocket's framing and not TCP's. Each cell is JSON → compact, for one accepted send.

| sends a second | bytes to the node | bytes back | node's CPU, µs | client's CPU, µs |
|---|---|---|---|---|
| 500 | 458 → 168 | 345 → 11.0 | 206 → 196 | 236 → 185 |
| 5,000 | 458 → 159 | 345 → 4.1 | 67 → 49 | 51 → 34 |
| 25,000 | 458 → 157 | 345 → 2.4 | 22 → 18 | 26 → 13 |
| 100,000 | 459 → 156 | 329 → 2.8 | 12.9 → 9.2 | 19 → 10 |

A refusal fell from about 300 bytes to between 4 and 8. The busy lane now needs 7.6 Mbit/s in and 0.2 out, before TCP's headers.
At low rates the CPU time is that of waking up for each message, which no encoding changes. The node's JSON path was already hand-written for this call, so it gained less than the client.

## What it does not do

- `Client.Pay` still asks for each receipt and its proof in JSON, which is far larger than the send. A gateway on a thin link should use `Conn.Send`, and take
  its receipts from a subscription at a read node.
- The TypeScript SDK sends JSON. A browser or a till makes too few payments to gain.
