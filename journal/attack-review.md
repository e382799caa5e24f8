# Attacking a devnet

> Area: testing. An independent attack on the API, the relay, the peer port and the page.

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

## A second review: epochs, tokens and the new transports

An independent review attacked the changes of validators, acts, tokens, datagrams, relayed sub-blocks, striping and the index. It played a stranger, the holder of a
retired key, and one dishonest validator. Each finding was first shown by a test or on a devnet, and all are fixed.

| who | what they could do | the fix |
|---|---|---|
| one validator | **Crash all the others** with an append that names lane 100 of 4. | The lanes of an append, and of its lists, are checked as it is decoded. |
| one validator | **Crash all the others** with a request of 25 bytes for the entries after index 2^63. Raft's storage converts the index to an `int`. | The index is compared with the end of the log first. |
| a stranger | **Make a validator hold 2.3 GB** with four connections of 15 MB to the peer port. The succession in a proof of an epoch could hold any acts, and an edit of 2 bytes decodes into 56. | Decoding stops at an act that does not replace the operators. The same attack now peaks at 51 MB. |
| whoever drafts a restart, even by mistake | **Give a removed key its seat back,** by naming a block from before the removal. The signers read "Every other validator stays as it is". | The draft repeats the later changes, and the text says what happens to the rest. [Attacking the proofs of epochs](attacking-epochs.md) has more on this and the next. |
| a retired key | Prove `provisional` and `paid` for a purchase that was made days after its epoch, to a client that knew of the retirement. | Its signature alone proves nothing, and a proof's dates must fit its epoch. |
| a retired majority, with one present validator | Get around that fix, and prove a new purchase `final`: they certified a made-up child of today's header, with a seq from their own epoch. | An anchor's seqs must be consecutive. |
| a retired key | Make a validator hold 2.0 GB with 60 connections, since a key that had had a seat could send proofs on any number of connections. | One connection at a time for each key: 58 MB. |
| a retired key, through any validator | Get the seat's new holder shunned again and again, by signing a sub-block with a forged payment. Or make its lane seem a second late, with the stamp. | Only a seat's present key can get it blamed. A sub-block that no block could include is not relayed, and its stamp is ignored. |
| a follower | Hold 8 MiB in each of its 48 subflows, by acknowledging on the main link what it never read. | One bound for all subflows together. |
| a stranger | Get around `--limit-source-rate` by sending payments through `/relay`. | They count against the address if there is no token. |
| one validator | Buy 80 MB of answers with one request, by asking 512 times for a sub-block that had yet to come. Have a relay send one addressee seven copies. | Those answers respect the credit too, and an addressee counts once. |
| one validator | Fill the pool with acts, which counted as one payment each and can take 24 KB. | They count by their size. |
| an upstream | Have a read node call a host outside `--trusted-networks`, with its token, by changing what its name resolves to. Only the relay link was checked, and not the questions for sub-blocks and evidence. | Both use the same dialer. |
| the holder of the index's token | Add a webhook at `::ffff:0:a9fe:a9fe`, which an old kind of translator takes for a link-local address. | That network is refused. |

**Why the tests had missed the crashes.** `TestHostileMessages` builds its lies by hand, so it knows only the messages and fields that somebody has added to it.
It named no sub-blocks, and never sent a request for entries. The first crash was found by reading. The second was found within 100 s by a test that knows nothing of
the messages: it damages a few bytes of whatever one validator really sends. That is now `TestMutatedMessages`. After the fixes, about 1,500 of its seeds found nothing more.

**Nothing came of:**

- 5,727 read nodes that followed through a proxy which damaged the relay stream in both directions, 17,777 times. None crashed, halted or locked anything false.
- 910,000 forged datagrams and 1,800 broken TLS handshakes at one peer port in 8 s. The validator stayed current.
- 40,000 requests to the index, on SQLite, with hostile numbers, dates, time zones, SQL and bytes. None gave a server error.
  Paths that climb, wrong tokens, and webhooks at private, link-local and NAT64 addresses were refused. Numeric host names are accepted, and left to the check on each connection.
- About 22,000 requests to a validator's `/history`, malformed or with extreme seqs.
- Submitting a change of validators a second time.

**Only read, with nothing found:** replays, deadlines, caps and overflow of issues and redemptions; the reserve that limits new accounts; the compact encoding; withdrawing a token;
the end of a retired key's datagram session; false evidence of a fork; history in brief; and the switch of the protocol's version.

**Seen by reading, and neither shown nor fixed:**

- A stamp is not signed. A validator that is the first to bring a sub-block, as a relay is, can make that lane seem late.
- For a few seconds after its key is replaced, a dishonest validator can get a relay shunned, with a forged payment under the old key.
- A relay passes on an owner's sub-blocks at any rate, even repeated ones, so an owner can make it send seven times what it receives.
- A dishonest source of history, or a dishonest upstream, can still send acts that are 28 times larger once decoded, in messages of up to 16 and 8 MiB.
- A retired key can still sign evidence against itself. That names the seat, and only its term or mark shows that the key was an earlier one.
- Four slow strangers can take all the places for proofs of epochs from unknown keys. That delays a validator whose disk knows none of the present keys.

**Not covered:** snapshots in pieces, archives and shared signature checks, which were written during the review; the TypeScript client, the explorer, the index on PostgreSQL, the `eth_` methods, TLS in front of the API, racing two upstreams on purpose, false load reports beyond
damaged bytes, two or more dishonest validators, and anything under heavy load or on separate hosts.

[The threat model](../docs/threat-model.md) lists what is left.
