# Backing off a thin link

> Area: speed. Validators behind a thin link ask for no sub-blocks, its read nodes keep to one stream, and its shops come home.

**The problem.** A region's link shrinks, so that it still carries the read nodes' stream but not the sub-blocks. Its shops then saw nothing for as long as that lasted,
although with its validators stopped they waited 81 ms. [An earlier entry](a-region-comes-back.md) had only made the recovery quicker.

Figures are from the simulator, with 40 validators, 20 read nodes and 25,000 bursty payments a second, unless they say otherwise. Region 2 is squeezed to 20 Mbit/s for 6 s, and its stream takes 5.
Each is the p99 of 'paid' in one run, in ms. The runs began within the first five slots of the rotation, so their seeds are not the scorecard's. Other work changed the tree between some of the rows.

## What filled the link

We counted the bytes that entered the region, by kind. There were three causes, and curing one alone gained nothing.

1. **The validators.** Each path's least congestion window is small, but there are 256 paths. Even after the sub-blocks had stopped, about 22 Mbit/s were offered to a link of 12:
   heartbeats by both UDP and TCP, probes, repairs, and a fork announcement to all whenever any peer seemed to come back.
2. **The read nodes.** A status is quicker than a partial block, so every far neighbour looked better than the upstream. Each node began a new stream every 400 ms, and finished no partial block.
3. **The shops.** They moved to far nodes, at 450 bytes a receipt against 25, and asked their own node again only after 2 s.

| each row adds to the one above | worst second | the spell's last second |
|---|---|---|
| before | 8,220 / 9,241 | 3,547 / 4,505 |
| validators ask for no sub-blocks and fetch no history | 6,018 | 2,537 |
| sparse heartbeats, by UDP alone, and no probes | 7,626 / 8,707 | 2,651 / 4,249 |
| read nodes keep a far upstream that is sending; the backoff begins 300 ms sooner | 2,635 / 2,787 / 6,527 | 422 / 2,479 / 2,501 |
| they share one stream and close the others | 1,970 / 3,216 / 6,177 | 252 / 875 / 2,685 |
| shops look home after 220 ms | 1,959 / 2,365 / 1,773 | 270 / 242 / 243 |
| **read nodes do so only after two far neighbours were slow** | 1,799 / 3,398 / 1,660 / 3,407 | 221 / 1,123 / 215 / 228 |

With real processes behind the kernel's `tbf`, at 3,000 a second and 3 Mbit/s, the region's median wait was 133 to 344 ms in nine runs, and its longest 0.5 to 3.8 s. The medians had been 1.0 and 2.6 s.
Sixteen more runs shared five cores with a simulation, and the chain refused up to three fifths of its load. Their medians were 0.5 to 5.1 s. A validator whose processors are behind does not blame its link.

The shops' rule also helps when 19 validators are cut off with the proposer. One seed's worst second fell from 2,258 to 628, in a step that took in other changes too. Two more seeds gave 735 and 766.

## The options

- **The senders could decide,** from the lag in a peer's status, with no change to the wire. But only the receiver can also close its lane and stop asking. So it advertises what it wants, as in TCP's flow control.
- **It could try all sub-blocks again after a pause.** Each try would flood the link. An eighth at a time overshoots by a few Mbit/s.
- **Pauses that double, with a slow ramp,** kept lanes closed for too long after the link had widened: 22 of 30 runs of `thin` refused needlessly, against 3. With a fixed pause that waits for a calm link it was 2.
- **It could follow its region's read node.** That needs a second protocol in the validator, and a vote that late is of no use. Not built.

## Wrong guesses

- **That a node which is behind may always be patient.** After a partition, one of 4,000 read nodes then stayed stale beside lying neighbours. Hence the table's last row, which costs one seed a second.
- **That votes need not cross the thin link.** A validator then counted its own vote although nobody else had it, which the simulator rejects.
- **That a proposer can back off like anyone.** It refused the repairs of its own partial block, and the chain stood for 1.4 s. It is now replaced as soon as it says that it backs off.
- **That repairs should avoid an owner whose heartbeats queue.** That gained nothing that we could tell from chance.

## One-way cuts that keep changing

With five real validators and another minority cut off every 2 s, about every other run of a minute had a halt of 2.3 to 2.9 s. We blamed TCP's reconnection, and sent urgent history by datagram. That changed nothing, and was not kept.
The cause was the fetcher's own back-off, which had grown while nobody could hear it. It now ends with the cut. A second cause was a proposer that called itself choked 40 ms after it had proposed, and was passed over although the majority needed its log.
Seven runs since had no such halt. Their slowest verdicts took 1.5 to 1.8 s, on processors that had no idle time.

## What is left

- **The first seconds.** Validators need 300 ms to notice, and their word as long again to get out. TCP has timed out by then, and four streams and the shops compete until one read node is ahead.
- **Other regions pay once,** 360 to 750 ms, because a partial block names sub-blocks that only its proposer has. With the proposer in the thin region, one run gave 2,581 against 1,086 before. Over a second of that was one shop, stuck behind others on a connection that only the simulator shares.
- **At 12 Mbit/s nothing was gained, and at 16 the stream caught up only after 10 s.** Heartbeats, pulses, statuses and the wallets' answers take about 7 beside the stream.

## A queue that all share

When all 17 links of a simulated network shrank at once, one validator blamed its own and backed off, in 3 of 16 seeds. The others' reports lag, and had not yet passed 30 ms. The bar is now 15 ms, and 1 of those 16 seeds still does it.

## What was open at commit 55fcbc4c

A region's link becomes too thin for the sub-blocks. Its shops wait for seconds, and others longer than usual. At 5,000 a second and 5 Mbit/s, most runs have late verdicts, and in a quarter the region's median is over 300 ms. At 25,000 a second, shops behind less than 16 Mbit/s never catch up. Shown by `peak/region-thin.json`.
