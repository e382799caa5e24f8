# Feeding 400 sliced nodes

> Area: speed. The late seconds under 4,000 sliced nodes came from parents with two processors, and from pairs of parents on one host. Feeding a child costs a thousandth of a core.

[The run](version-5-on-hosts.md#4000-sliced-nodes) had a p99 of 347 ms before any fault, and a worst second of 4.6 s at the sliced nodes. We suspected the feed. The nodes' saved metrics say otherwise.

## The trace

- **Each parent had two processors, not four.** The lab gave a read node `cores/(readers+1)` unless it was alone. They used 1.2 to 1.9 of the two, so each pause left a backlog that drained slowly, or never. That is why late purchases lost most before a read node had decoded their partial block.
- **Five parents, on three hosts that lost 20 to 41% of their time, fell behind by 2 s or more.** r5 and r15 trailed by 5.5 and 4 s, and r4 and r14 by 7.5 and 3. Their own shops could leave.
- **A third of the sliced nodes had both parents on one host,** against the manual's advice. The quicker of r5 and r15 was 4 s behind, which is about the worst second. On the one host of sliced nodes whose logs we read, 39 nodes were stale for over 2 s, and 33 of them had that pair.
- The load's shops never leave a sliced node, whereas a till would.

The lab now divides a host among its read nodes, and takes a node's parents from two hosts. The run on hosts has not been repeated.

## What a child costs

| for each beat, at 100,000 payments a second | processor time | method |
|---|---|---|
| cutting the partial block, once for all children | 9.1 ms | `BenchmarkCut/whole` |
| one child's cut and proof | 9 µs | `BenchmarkCut/encode` |
| a write to its socket, of which it needs two | 15 µs | the profile below |
| the roofline of 400 children | 25 ms, or 0.25 cores | the sum |
| a parent of 400, almost without payments | 0.40 cores | one validator, on a busy machine. On the hosts it was 0.5. |

In that profile the kernel has 32% and the collector 15%. Walking the feed has 5%, the cuts 4%, the statuses 4% and the pings 7%, and the rest is waking goroutines. Under load, the parents took 15.2 µs a payment, and read nodes without children 13.2.
So a parent's time goes to executing the chain, and no change to the feed could save over a fifth of it. We made none to the steady path.

## What each change gains

Four validators, two parents of 400 nodes each and 70,000 retail payments a second ran on 32 cores, with `--reader-cores` and seed 8402. Both parents were paused for 700 ms. For these runs a home had 20 shops, and the check was left out.

| a parent's processors | p99 of 'paid' in the first 5 s, by the second | seconds with a p99 over 300 after the pause began | worst second at sliced nodes | stolen |
|---|---|---|---|---|
| two | 146-153; 164-710; 151-168 | 6; 5; 3 | 1,060; 1,607; 896 | 6; 14; 9% |
| four | 136-143; 136-143; 141-161 | 2; 3; 3 | 811; 798; 804 | 0; 1; 3% |

The last column favours the second row. There the median at the sliced nodes was 8 ms above that of all shops, which is about the time of the cut.

**A child that is catching up now takes many steps in a turn.** 400 children that were 30 partial blocks behind caught up in 146 to 170 ms on two processors, against 227 to 266. With both processors busy it was 357 to 466, against 469 to 661.
That was one process, with tiny partial blocks. Whole runs at 70,000 a second could not show it: up to a quarter of the time was stolen, and three of six did not end in time.

Parents on two hosts were not measured.

## Wrong guesses

- That children which queue for a turn at each step never catch up. They did, and kept pace with the parent's own shops.
- That the check of 56 million events was slow because of the sliced shops' filters. In a small run, 40% of the clients' pass verified the same certificates again for each witness. It now does so once.

## What the lab had not been testing

`--tills` put none at sliced nodes. And a crowd's nodes kept 40 s of history, whereas a request may span 60, so they passed every tap's wait to a parent. Tills now stand at the sliced nodes, which keep 70 s.
In a rehearsal, the parents' calls of `kestrel_request` fell to about a third once the shops had been in their homes for 50 s. The taps at full nodes remain.

## Left as it was

- **Memory.** A node of `kestrel` had 14 MiB of its own, and 64 of the program's clean pages. Dropping those would meet the aim of 64 MiB on paper, and free nothing that the kernel cannot take anyway.
- **A killed read node was ready after 18 s.** It spent 13 s, and about 23 s of processor time, on loading its checkpoint and executing what followed. It then caught up at twice the chain's pace until the load ended. It too had two processors.
- **The hub's 11 violations** cannot be read any more. The same shape and seed at 25,000 a second, on six cores and as overloaded, broke one promise only: 3,567 verdicts came late.
