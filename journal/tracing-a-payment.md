# Tracing one payment

> Area: clients. What a node remembers of its sends, so that an operator can explain one tap.

**The problem.** A tap that was refused left no record, and later read "expired". Metrics count refusals, but cannot answer one shopper's complaint.

**What to keep.** These were weighed, and only the last was built.

| design | why not |
|---|---|
| a line of log for each refusal | An overload refuses 400,000 a second, and an accepted send that was slow would have no line. |
| a table by the id's hash, which overwrites | It forgets at random, so "no record" would mean nothing. |
| one ring | At 2,500 sends a second it forgets in minutes, and complaints come later. |
| **two rings, for ordinary sends and for refused or slow ones** | Each says since when it is complete. A flood of refusals still empties the second in a second. |

The rings are in 64 shards by the id, so a send takes one short lock and a question scans 10,240 entries. Noting a send takes two readings of the clock and a closure: about 0.2 µs on a busy machine (`BenchmarkWatch`), at the one or two nodes that it passes.

Times after the acceptance are kept for each partial block and not for each payment, since its receipt names that.

**Left out.** The record has no caller's address or token, because the shop can read it too. Sends that are refused before they are decoded have no id, and decoding them would make a flood dearer.
