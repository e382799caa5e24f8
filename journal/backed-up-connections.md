# Leaving a connection that is backed up

> Area: clients. A client bounds the sends that queue on one connection, and takes the rest to another validator.

**The problem.** When the link to a validator carried fewer sends than its wallets made, the rest queued in the wallets' own connection, and expired there
([full links](full-links.md)). The validator could not refuse what it had not read. Neither of the clients' rules noticed:

- A plain wallet of the load leaves a validator that answers nobody for 300 ms. This one answered all the time, only ever later.
- The shipped client hedges when an acceptance is unusually slow, but lasting slowness raises that limit on purpose. A queue that grows steadily is never unusual: in the run below it hedged nothing.

The only bound was 32 MiB in the client's own queue, which is 13 s of a 20 Mbit/s link. It did not count the kernels' buffers at all.

## Options

| option | why, or why not |
|---|---|
| A small socket buffer, or `TCP_NOTSENT_LOWAT` | Not built. It sees only the sender's kernel, not a proxy, the network or the node's own buffer, and a browser cannot set it. |
| A fixed number of unanswered sends | Not built. A gateway with 100,000 sends a second, 80 ms away, needs 8,000. That many take 80 s on a link that carries 100 a second. |
| Stop while the oldest unanswered send is too old | Not built. The connection would take everything until the limit, drain, and take everything again. And one send that waits for a dead lane would stop all others. |
| **Hold as many sends as the connection has lately carried in 300 ms** | Chosen. It needs no figure for the link, and counts every buffer on the way. Only sends after the last answered one count, so a distant lane does not. |

A full connection can mean a burst, which should wait a moment, or a slow link, which should be left. They are told apart by whether the queue has lately grown old.
[Retries](../internal/retry/README.md#a-connection-that-is-backed-up) has the rules. The 300 ms are those after which a plain wallet already left a silent validator, so runs with a paused validator stay comparable.

## Measured

Five validators and a read node on one busy machine, and `kestrel load` at 8,000 purchases a second for 20 s, with seed 1. A TCP proxy limited the wallets' traffic to some validators;
traffic between validators was not limited. One run for each row, of 160,000 purchases. "Lost" counts those that ended refused, dropped or unanswered.

| links | wallets | bound | lost | sent elsewhere | 'paid' p99, ms |
|---|---|---|---|---|---|
| two at 2 Mbit/s | plain, JSON | no | 38,242 | | infinite |
| | | yes | 0 | 40,237 | 445 |
| | plain, [compact](compact-sends.md) | no | 0 | | 2,768 |
| | | yes | 0 | 3,807 | 414 |
| | shipped, compact | no | 0 | | 2,757 |
| | | yes | 0 | 3,818 | 393 |
| all five at 1.5 Mbit/s, which cannot carry the load | plain, compact | no | 30,002 | | infinite |
| | | yes | 26,482 | 2,706 | infinite |
| | shipped, compact | no | 29,729 | | infinite |
| | | yes | 17,803 | 24,496 | infinite |

## What it does not do

- The purchases that stay on a thin link still wait about 300 ms in its queue, so their 'paid' misses 300 ms. A shorter limit would also move purchases whenever a healthy node hesitates.
- When every connection is backed up, a plain wallet sends to its own validator all the same, and the queue has no bound. Holding purchases back would make the load closed-loop, and overload tests easier to pass.
- Shipped wallets then hold their purchases, in no particular order, so some expire unsent. They now [ask the nodes](a-region-comes-back.md#purchases-without-an-answer) for the verdict on those.

**What failed first.** In the TypeScript SDK, 520 concurrent payments all found room, because signing is asynchronous and none had been sent yet. Both clients now reserve a place before they sign.
