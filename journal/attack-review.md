# Attacking a devnet

The question for each attack: can it crash a node, give a wrong answer, or starve other people's payments? The target was one
validator of three, with four threads each, on a crowded 32-core machine. An honest wallet tapped 25 times a second through the same
validator. Each figure is from one run of three to five seconds.

| attack | before | after | the fix |
|---|---|---|---|
| Bad signatures on two relay links, which had none of the API's limits | 18 of 124 taps paid | 124 of 124 | Links check a sample, and everything during a flood |
| Bad signatures on 400 connections that were opened beforehand | 18 of 118 | 111 of 118 | Probation covers a flooding source's older connections |
| Bad signatures on fresh connections, 125,000 a second | 124 of 124 | 124 of 124 | None needed |
| Three connections take every seat for waiting calls | 0 of 74 | 75 of 75 | The last quarter is kept for connections with few calls |
| One batch of `eth_feeHistory`, 290 KB | 49 MB grew to 1,186, and the validator went stale | 52 MB grew to 87 | Late answers ask for room; fewer rewards |
| 100 HTTP clients that never read 8 MiB each | not counted anywhere | refused beyond 512 MiB | Batches and HTTP share the sockets' budget |

The last row bounds the growth and does not make it small: the process still reached 1.2 GB.

Found by reading, and each now has a test:

- A lane's owner could answer a forwarded payment with `expired` for the whole *purchase*, and an honest validator passed that on.
  It invites paying twice. Relays' answers were already cut down to the send; now both are.
- Idle connections to the peer port filled the places for handshakes, so validators could not link again.
- A read node passed on evidence unchecked, and sub-blocks whose owner's signature was spoilt, which no header covers. A list of
  empty objects from its upstream would have decoded into hundreds of times its size.
- Nothing kept a validator's places for its operator's read nodes. Now `--relay-to` does. A shared secret would also work behind a
  proxy, but the stream is often plain HTTP, and a node dials whatever address it is referred to.
- A replay that got its earlier acceptance still took room at the gate, and counted against its payer.
- An Ethereum hash given as `id` was `expired` if its first bytes spelt any time since June 2025. Now only the chain's own life counts.

Nothing came of about 110,000 calls with hostile parameters to the `eth_` methods and six of the others, or of deep nesting and random bytes. The
devnet's page refused a rebound host name, other origins, plain forms, paths that climb, and rates out of range. Replays across
chains and lies in consensus were only read, against the tests that they already have.

## Wrong guesses

My first cure for the relay flood waited for the lane's verdicts, as the API does. They come so late that up to 47 taps of 124 were
still refused, because a batch that is all bad is the slowest to check. A sample at the link sees the flood within about a hundred payments.
The API has no such sample, which is why seven taps were still refused there.

My first check on a batch's size was not atomic with adding to it, and a thousand goroutines passed it together.

## Two changed tests

**A `final` event may skip blocks.** A node that has pruned a block cannot name it, and the only other choice, a reset behind the
subscriber's lock, repeats payments. So the feed is right, and the property test was wrong to want an event for such a block. It now
allows a skip only past a missing header, and only of blocks that end before the node's history starts. It also forbids the reset that it used to allow.

**The simulator had stopped putting one clock wrong just after another was put right.** Without that rule 2 seeds of 4,000 fail, all
on dates, and a longer run adds halts and a wrong word on freshness. Peers cannot know that a reading is out of date, so those checks
ask too much there. But dropping the faults also kept every check of safety from seeing them. The faults are back, and only those three checks are excused, only in such runs.

[The threat model](../docs/threat-model.md) lists what is left.
