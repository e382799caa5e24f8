# Ten million tills

> Area: clients. Handshakes take turns, and busy accounts get their receipts in binary. 400 read nodes miss 300 ms.

A country needs 25,000 tills at each of 400 read nodes, at 100,000 payments a second, with 30% to one shop. A node took 16,000 connections,
10,000 subscribers had cost 4.4 cores, and nobody had measured a storm of connections or a busy shop.

**Ten million is multiplied, not run.** So is 25,000: our machines allow a process 20,000 open files, so the runs stop at 17,000.

## What a till should cost

A till that uses the README's calls has no subscription. It sells every 100 s, and is otherwise only pinged. So a node has 250 sales and at most 2,000 pings a second,
a tenth of a core at 30 µs a message. The chain takes half a core. What remains is memory for the collector to scan, and the handshakes.
`kestrel bench --tills` has such tills, and nodes now take 40,000 connections.

| p99 of 'paid' in ms, in alternate runs | 1,000 tills | 17,000 tills |
|---|---|---|
| 20,000 a second, three cores | 135 / 125 / 120 | 128 / 123 / 122 |
| 100,000 a second, four cores | never / 488 / 1,337 | timed out / 630 / 227 |

The extra tills cost a quarter of a core and 1 GiB. The second row proves nothing: its host withheld 12 to 219 s of processor time from all runs but the last, and the first had 291,930 violations.

## All at once

In a profile a connection cost the node about 0.7 ms. Half is the hybrid key exchange and the ECDSA signature, and a fifth is allocation and collection.
So 25,000 need at least 2.5 s of the 3.5 free cores, and about 5 s as things are.

These runs alternated on a quiet 32-core machine. One read node on four cores had 2,000 tills at 100,000 payments a second, and 15,000 more connected at once.

| | all served after, s | the worst second's p99 in the storm, ms | violations |
|---|---|---|---|
| every handshake runs at once | 9.3 / 4.0 / 4.7 | 21,800 / 11,800 / 17,100 | 653,351 / 482,577 / 590,565 |
| all processors but one take turns, the latest first | 3.3 / **13.9** / 3.5 | 292 / 419 / 324 | 0 |

Without turns, the stream's goroutines queued behind thousands of handshakes. The tills then waited up to 1.9 to 5.5 s. The load's own shops did not recover before the run's end.
That was [the generator's fault](#shops-that-have-fallen-behind).

The latest comes first, because in a queue of 5 s everybody is about to give up when their turn comes, and a customer's phone would wait for the whole crowd.
The run of 13.9 s was near the limit on connections. Our reading is that abandoned ones kept their places at the bottom of the stack. A waiting handshake now ends once its client has hung up. One run since took 3.7 s, with a worst second of 310 ms.

**The others still notice:** a usual second's p99 is about 150 ms. While the heap grows, collections of 100 to 270 ms follow each other, and whoever allocates must help.
Starting them earlier is the next thing to try. We rejected a cheaper key exchange under load, because anybody could then force the weaker one.

## Turning handshakes away

A client gives up a silent node after 3 s, and the SDK after 1.5, so a handshake that has waited longer is wasted, and a second silence failed `Connect`.
Now one that gets no turn in a second is refused with TLS's `internal_error`, before any key is exchanged. The libraries take that for "try later", and return after growing random pauses.
A plain close would do for the node, but a client could not tell it from a proxy without a server. A client of 0.3.0 fails at once on it, with an error that says to try again.

These runs alternated on a quiet 32-core machine. 15,000 Go clients on twelve cores connected to one read node on four, on an idle chain.

| | before | after |
|---|---|---|
| all are served after, s | 5.2 / 3.8 / 3.6 | 4.2 / 4.3 / 4.4 |
| failed calls of `Connect` | 57 / 0 / 0 | 0 |
| a connected till's slowest call, ms | 175 / 130 / 165 | **154 / 250 / 153** |
| resident KB a till, just afterwards | 70 / 66 / 64 | **56 / 59 / 56** |
| µs a second while it sells | 127 | **127** |
| while it follows | 155 to 175 | **145 to 175** |

So the storm no longer fails, and takes half a second longer than a lucky one did. The memory also owes to dropping the HTTP server's read buffer of 4 KB, which was not measured by itself. Tills that came slowly took 39 KB before that.
The others wait as before. We suspect the collector, as above. Sliced nodes have the same listener, and were not measured.

**The aim of 60 µs is missed, and polling stays.** A sale's status every 250 ms is what notices that both of a till's nodes have failed. A pulse from the node would save the read and the encoding,
but a write alone took 13 µs in a profile, so five a second would still miss. We did not slow the noticing to save processor time. A sixth of a sale's cost is the watcher's sweep of all waits. A follower also has a second connection.

**A flood of status questions** from 40 connections at each node, of which 26,000 a second were answered, raised the p99 of 5,000 payments a second from 127 and 126 ms to 137 twice, and got none refused. One validator, one read node and the load with the flood had a core each.
When five nodes shared six cores, the p99 of 20,000 a second rose from 127 ms to between 199 and 356: each node reckons the floods' share from all the cores that it may use.

## One busy account

The retail mix had a p99 of 1.4 s at 70,000 a second on separate hosts, but a median of 0.2 s and prompt verdicts. So a few shops had a backlog.
The fee account's gets 56,000 receipts a second on one connection, which one goroutine reads and decodes.

| a receipt with a fee (`BenchmarkFeeAccount`, one core) | bytes | encoding, µs | decoding, µs |
|---|---|---|---|
| JSON | 451 | 0.50 | 4.4 |
| [compact events](../api/compact/README.md#compact-events) | 140 | 0.12 | 0.43 |

Decoding JSON on all cores would have left 200 Mbit/s on the link. Of the 140 bytes, 100 are ids, salts and addresses, which do not compress.
Transfers and acts stay in the event's JSON, so the client's bound on decoding still covers them.

The retail mix has not been run on separate hosts since.

Both libraries then followed one shop with 30,000 payments a second, on a chain of 33,000 and six busy cores, while its node was killed and later frozen for 2 s. They counted the same 684,280 receipts, and the same sum.
Beyond the quickest event, Go lagged 18 ms at the median and 155 at most, and the SDK 29 and 222. The SDK took a fifth of a core, so it stays with JSON.
In an earlier run all shops stalled for 0.9 s before any fault. **At 100,000 a second it is not shown:** two runs on starved machines fell behind by 12 s and more, and failed with late verdicts.

## Private nodes

`--tills` now gives the read nodes the access and limits of `deploy/reader.toml`, and the tills no token. One run on a quiet machine had 100,000 payments a second and 12,000 tills at a node on four cores.
A till had its proof after 159 ms at p99. Another 4,000 connected at once and were served in 1.3 s, and the worst second's p99 was 255 ms. The node needed no change.
On an overloaded machine, at 5,000 a second, over half of the storm was never served. Its process has the lowest priority, which is the likely cause.

## Shops that have fallen behind

The node and the Go client are not the limit: at 100,000 a second, `Follow` read a backlog of 705,591 receipts in 0.48 s, fifteen times as fast as the chain.

The load's shops were. Every sweep looked at each overdue purchase, and a shop competed with the sweeps for a lock three times a purchase, so a backlog slowed its own clearing.
The load also asked validators about overdue purchases long after their verdicts were due, and the checker counted each answer as a late verdict.
These runs pause the only read node for 4 s at 100,000 a second, once each. The first two lost 104 and 31 s of processor time to their host.

| | the backlog is cleared | late verdicts |
|---|---|---|
| before | 28 s after the load's end | 911,960 |
| overdue purchases are left to a shop that is behind | 4 s after the load's end | 273,910 |
| and a shop locks each shard once for an event | 4.5 s after the pause | 66,360 |
| and decodes while it handles (left out) | 3.5 s after the pause | 40,525 |

So the load's shops catch up at twice the chain's pace, and now wait mostly for the tally's one lock. At 25,000 a second they took under a second, and 730 verdicts were still late.

## 400 read nodes

**The question for separate hosts.** 400 read nodes need about 190 cores at 100,000 payments a second, so no one machine can say whether a tree of them
stays within 300 ms through a proposer's death.

**It does not.** One run had 10 validators, 50 eight-core hosts with eight read nodes each, and 10 hosts of load, in five regions. Two of the four hosts that we sampled lost 13% and 36% of their time to neighbours.
[The report](results/hosts/400-read-nodes.json) has each second.

| | p99 of 'paid', ms |
|---|---|
| seconds without a fault | 258 to 469 |
| the second in which the proposer was killed | 1,126 and 998 |
| the next second | 661 and 322 |

A read node took 4.3 µs a payment, and at most 978 MiB. None of 3.6 million purchases was lost or revoked. The check failed with 220 sends refused as `behind`.
Those that it quotes are from the two validators that were starting again, which took 3.7 and 5.7 s.

The tree never rested. In 36 s its nodes raced their upstream 2,597 times, moved nearer 1,331 times, and opened subflows 319 times. Only two lost an upstream at the first kill.
Our guess is that one late node makes its whole subtree race, and that 30 ms of patience is too little when a partial block takes 40 ms to execute.
Needless races also use up the allowance of moves, which delays a needed one by up to 250 ms. So the second question for hosts was whether more patience below the top of the tree helps.

**It did not.** `late` gave a read node that still talks 70 ms more. On other hosts of the same kind, races fell only from 72 to 53 a second, and moves rose from 37 to 82.
Seconds without a fault had 287 to 683 ms, and the kills 1,112 and 1,544, with no violation. The control on those hosts failed to start, by a mistake in our script. We left the change out.

### Why the tree never rested

The tree's simulation shows the same unrest once a partial block takes 2 ms to send, 15 to decode and 20 to execute. A node blamed its neighbours for its own work in two ways.
It timed its upstream after decoding and executing, and raced for a partial block that it already held. And an echo that waited behind one counted as distance, so a near neighbour would seem to be in another region.
Now the driver reports a large partial block's arrival, and a rise in the round trip that work can explain is overlooked for 8 s.

| 10 validators and 400 read nodes, one seed; before, and after | races a second | other moves | p99 from proposal to read node, ms | in the 2 s after a proposer's death |
|---|---|---|---|---|
| steady machines | 29, 3 | 74, 2 | 153, 150 | 486, 457 |
| 2% of all work stalls for up to 100 ms | 95, 47 | 53, 16 | 214, 199 | 551, 416 |
| 5% stalls, and the costs are 4, 20 and 25 ms | 95, 79 | 57, 12 | 401, 340 | 1,061, 820 |

On steady machines, the arrivals alone left 13 races and 36 moves. We left out patience that grows with the work: it cut the last row's races to 15, but a frozen validator then cost about 50 ms more.

**Unrest was only a part of the wait.** A tree that was forbidden to move had 154, 211 and 330 ms. The rest is the work at each of three hops. After a failover one partial block holds three or four times the usual payments,
and each hop decodes all of it before passing it on. Passing it on in pieces is the next thing to try. None of this has been run on hosts.

## On hosts of their own

**The question.** On one machine, the load, the chain and PostgreSQL took processors from each other at 100,000 a second. With a host each, do a busy shop, the tills and the index keep up? That needs five hosts.

One validator and the load had eight virtual cores each, and a read node four. Neighbours took up to 20% of the validator's time. Every history below was checked, and none had a violation.
The runs are of commits from c63712aa to 26c928d8.

**The busy shop keeps up.** It had 30% of 100,000 payments a second (`"busy_shop": 0.3`), while each of two read nodes was frozen for 2 s, and later killed.
In three runs, 'paid' had a p99 of 203 / 164 / 172 ms. The worst second was in a freeze, with 292 / 276 / 297.

The tills used TLS at a private read node, which needed a patch to `kestrel hosts`. They came from two addresses, so the limits for one address were raised. A host had ports for 16,000.

| tills in the load's process | p99 of a till's proof, ms | p99 of the generator's own lag | the read node's µs a payment |
|---|---|---|---|
| 1,000 | 152 / 164 | 17 in the first | 3.0 / 3.3 |
| 16,000 | **238 / 208 / 212** | 63 and 77 in the last two | 8.1 / 8.3 / 8.8 |

So the tills cost half a core and 430 MiB, and **added about 55 ms, against an aim of 20**. Much of that is the load's, whose own collections took 250 ms with so many clients. The node's took 140 to 270 ms, every 6 s.

| 15,000 connect from another host, beside 2,000 | | | | |
|---|---|---|---|---|
| all are served after, s | **8.3** | **6.2** | **9.1** | **7.7** |
| p99 of 'paid' before, ms | 157 | 198 | 172 | 184 |
| the worst second's from then on | **748** | **404** | **630** | **2,505** |

In all but the second, the validator also refused some sends as `overloaded`, so those waits are not all the storm's. After the second storm, the p99 with 17,000 tills was 193 ms.
A storm is twice as slow here as on one machine. The hosts' tunnels use the same four cores, and the node got 2.3 of them, over half for handshakes. By multiplication, 25,000 would need 10 to 15 s.

## What was open at commit 55fcbc4c

400 read nodes follow that load. In 0.2.0 'paid' had a p99 of up to 469 ms, and 1.1 s when the proposer died. That has not been measured again.
