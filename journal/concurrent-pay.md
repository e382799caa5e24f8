# 3,000 payments at once from TypeScript

> Area: clients. A busy TypeScript client took its own delay for a silent node.

An independent review called `pay` 3,000 times at once on one TypeScript client. Every call ended as undecided, although every
purchase was charged. 1,000 calls took 8.7 s. The Go client paid 3,000 in under a second.

## The cause

I reproduced it on a devnet of four validators, and took CPU profiles with `node --cpu-prof`. They showed two different things.

| | 1,000 calls, which finish | 3,000 calls, which do not |
|---|---|---|
| checking validators' signatures | 5.0 s, 69% | 6.6 s, 21% |
| signing payments | 1.1 s, 15% | 18.4 s, 59% |

With 1,000 calls, the client was merely slow. Each receipt comes with the proposer's signature and a majority's votes, and
checking one signature in JavaScript takes over a millisecond. All receipts of a block carry the same few, and each was checked again.

From that profile alone I would have blamed the checks for the collapse too. But with 3,000 calls most of the time went into
signing, about six times as much as 3,000 signatures need. The client drops a connection when a call has had no answer for 1.5 s.
Signing held the event loop for longer than that, and Node ran the overdue timer before it read the socket, where the answers
lay. So the client called a healthy node silent, and signed every open purchase again for the next node, which took too long again.
A log of one run showed 11 such drops in 30 s, going round the four nodes.

## The fix

1. **A last look before a connection counts as silent.** When the patience runs out, the client lets the event loop read the socket,
   and goes on waiting while answers keep coming, at most for as many as were outstanding. This is what ends the collapse. It also
   covers an application that blocks the loop itself, and a slow machine.
2. **Good signatures are remembered**, the latest 4,096, by key, digest and signature.
3. **In Node, signing uses `node:crypto`.** The signatures are the same, which the test vectors check. Browsers keep noble, because their
   own signing is asynchronous and `Key.sign` is not. Checking stays with noble everywhere, since it must follow the validators' rules (ZIP 215).

A longer patience would only have moved the limit, and slowed every failover. A cap on calls in flight would have made the
others wait while their purchases expire. I built neither.

## Measurements

Seconds until all calls had returned a final receipt, with `prepare` included and a timeout of 30 s. Four validators and the client
shared a busy 32-core machine, with Node 20.20. Each cell has three runs. Up to half a second of each is the wait for the block to close.

| calls | TypeScript before | TypeScript after | Go before | Go after |
|---|---|---|---|---|
| 1,000 | 6.77, 7.62, 5.59 | 0.38, 0.72, 0.39 | 0.22, 0.48, 0.42 | 0.40, 0.36, 0.51 |
| 3,000 | timed out, with 3,000, 2,380 and 3,000 undecided | 1.05, 1.09, 1.01 | 0.64, 0.33, 0.42 | 0.42, 0.18, 0.19 |

What each change gives, for 3,000 calls. These are single runs, made side by side on one devnet, and all calls succeeded in each.

| last look | remembered signatures | `node:crypto` | seconds |
|---|---|---|---|
| yes | | | 14.2 |
| | yes | | 5.1 |
| | | yes | 13.0 |
| yes | yes | | 2.3, which is the code that browsers get, run in Node |
| | yes | yes | 0.9 |

With 40 validators a certificate has 21 votes instead of 3, so remembering signatures should matter more there. I did not measure that.

The SDK's tests pay 3,000 purchases at once on a devnet and assert that all succeed. Another test blocks the event loop for two
seconds, and asserts that the payment is not sent again.
