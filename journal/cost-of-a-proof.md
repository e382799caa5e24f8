# What a real client costs beside the load's wallets

> Area: speed. Questions and proofs in binary, each anchor once for a connection, a crowd's absences together, and a line for purchases without room.

## The problem

The load's wallets send, and take their shop's word. The Go client also asks two questions, of which the second brings a proof, and after an expiry it asks for a proof of absence.
With it a network carried a third to 0.6 as much, and the proofs of a rush's expiries kept the chain overloaded long after the rush.

A validator's profile at 4,000 retail purchases a second, with three of them on one core, had 50% in questions: 13% compressed proofs, 12% wrote JSON and 6% read it, and only 6% looked anything up.
In the client, inflating and decoding took 23% and signing 7%. A proof of absence read the store for each of 32 levels, and the client checked all its signatures again.

**The least that it needs** at the node is two look-ups in the ledger, a path of about ten hashes and 600 bytes: we estimate 2 µs. The client must sign, which took 27 µs here, and hash that path.

## The changes

| | change | why |
|---|---|---|
| A | [Compact questions](../api/compact/README.md#compact-questions). An anchor is stated once for a connection. Calls for absences in one second wait and work together, and the client verifies their anchor once | no JSON, no compression, and one goroutine for a crowd |
| B | The waiting room files a call without asking again if the replica is unchanged, and links its waiters. An expired id is looked for in its second's set. Purchases that wait out a burst stand in line | a purchase took seven look-ups, and now five. 40,000 purchases that each looked for room every 25 ms took the client's cores |
| C | A stored partial block's receipts, tree and anchor are kept for the next proof, up to 131,072 receipts. A payment's JSON is written without reflection | a payer who was over 1.5 s late made the node read its disk, and after each collection decode the whole partial block. That made others late |
| D | Purchases also stand in line while every connection is backed up | their pauses were 16% of the client |

**Nothing is given up against a lying node.** A record decodes to the same values as the JSON, which a test compares, and the same code verifies them. A header's hash is computed, and no longer even claimed.
A node checks a second's path once against its root, where it had checked every proof. Each page comes from that same set in memory.

## Capacity

Three validators on one core were offered 20,000 retail purchases a second, which is twice what they carry. The load had five cores.
These are alternating runs on a quiet 32-core machine, five networks side by side. The first run was slow for both builds. Each row adds one change.

| finalized a second | runs | median, over that of the wallets | the load's cores |
|---|---|---|---|
| before, the load's wallets (two networks) | 4,723, 4,931 / 7,989, 9,817 / 10,219, 8,640 | | 1.3 to 1.6 |
| before, the Go client | 2,294 / 4,307 / 3,735 | 0.45 | 4.6 to 4.8 |
| A | 5,832 / 5,765 / 6,026 | 0.59 | 4.5 to 4.6 |
| B | 5,316 / 5,361 / 5,623 | 0.54 | 4.4 to 4.6 |
| C | 5,236 / 6,832 / 6,012 | 0.61 | 4.3 to 4.7 |
| D | 5,597 / 6,579 / 5,966 | 0.60 | 4.5 |
| D, the load's wallets | 6,867 / 10,062 / 9,929 | | 1.3 to 1.4 |

So only A shows here, B is a little worse, and **the aim of 0.85 is missed.** The client's process was saturated in every row, which hides what the node saves.

## The hard cases

These are single runs on four cores of a busy machine. Three validators share a core, and are offered 10,000 a second for 8 s, and then 1,000.

| 10 to 18 s after the rush | p99 of 'paid' | new purchases lost |
|---|---|---|
| before, in four runs of an independent test | 7 s or never | up to 770 |
| A | never; never | 614; 85 |
| A and B | 155 ms; 201 ms | 0; 0 |

After a halt of 20 s at 1,800 a second, 28 to 47% of the new purchases had been lost. With A and B none of 10,746 was, beside 15,582 proofs of absence.

Below its capacity, a lone validator spent 27 µs on a purchase's two questions with A, at 6,000 a second, and 13 µs with all four, at 8,000. The load on the machine differed between those profiles.

## Wrong guesses

- **That the proof of absence was the cause.** With it cheap, the rush still failed. The client was out of processors from polling, so its questions came late, and late questions read the disk.
- **That shops lose time at a stalling read node.** With five validators and two read nodes at 1,000 a second, the p99 was 118 ms. Stopping a read node for half of the time, 60 ms at once, made that 119, and for a tenth, 300 ms at once, 122.
  The same stalls of a validator gave 127 and 122, with 150 and 129 in the worst lane. Those are single runs. It takes two such nodes: see below.

## A shop between two slow read nodes

On 71 hosts one site had a p99 of 419 ms, and the others 197 to 257. Its two read nodes lost 58 and 25% of their time. Each is the other's standby, and a standby that says `slow` is never moved to, but was kept for good.
Now it is replaced by the next node. Here two of three read nodes were stopped for 58 and 45% of the time, 50 ms at once, at 600 purchases a second. The runs alternated on four cores.

| p99 of 'paid', ms | before | after |
|---|---|---|
| with the cores to themselves | 165 / 169 | 121 / 120 |
| beside a run of tests on the same cores | 165 / 169 | 207 / 163 |
| with stops of 120 ms, for 58 and 30% of the time | 121 / 120 | 121 / 120 |

We take the last row to mean that a silence had already driven the shops away. The second is not explained: the third node may have been slow too. A shop with a busy stream, which must fetch a backlog when it moves, was not measured.

## What stands in the way

- **The client in an overload.** Each purchase that waits is a goroutine with timers, and each refused send is signed again. At twice the capacity that is about 225 µs for each purchase offered, against 70 for the load's wallets, which are signed cheaply and wait in one table.
  In a profile, signing was 11%, the load's own keys and records as much, collecting garbage 18% and pauses 12%. A gateway that expects overloads should use `Conn.Send` and `Conn.Ask`.
- **Questions wait behind sends.** In an overload a connection holds 300 ms of sends, so the word of a receipt comes late, and the proof later. The load's wallets hear from their shop's stream. A send that also asked for both answers would spare two calls and that wait. It was not tried.
- **The SDK's proofs are still compressed JSON,** one at a time.
- **After a halt a busy client returns to its own lane late.** Its probes double up to 32 s while every node fails. On 62 hosts the busiest lane had under half of its traffic back 18 s after a power cut.
