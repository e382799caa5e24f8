# Maps, squeezed regions, and clients that are somewhere

> Area: testing. Uneven maps, one thin link for a whole region, and clients that pay for their distance.

**The problem.** An independent review found, on separate hosts, that whole regions fall behind when their shared link shrinks, and that a slow read node
is worse for its shops than a dead one. `bench` could show neither. It had one even map, limited each node's link on its own, and let a client reach
any node in no time, so a wallet in a region that was cut off could pay through another continent for free.

**One link for many processes.** A throttled link was already a time in the shared file, at which its queue will be empty ([emulated-distance](emulated-distance.md)).
A site now has such a pair of queues too, and the load maps the same file. Dividing the rate among the site's nodes was rejected on paper: an idle
node's share would be wasted, and a region falls behind precisely because its nodes take the link from each other.

**Where a client's traffic is delayed.** Three ways were weighed, and only the last was built.

- A proxy for each site puts more system calls on every payment, on a machine where processors are already the limit.
- Stamps, as between nodes, need the node to know which of its callers send them, and from where.
- The client's end holds both directions in a queue in memory. It is used only for a node at another site, so the usual path is unchanged.

`slow` is done at the read node's port instead. It must reach clients at the node's own site too, and there it costs a check for each write while the node is well.

The load opens its connections to other sites beforehand, because its wallets have always found their connections open. To see what that costs, the old and the new
program ran side by side three times, with `--regions`, 10 validators, 20 read nodes and 2,000 payments a second. Over 9 s, in seconds of processor time:

| | the load | all nodes |
|---|---|---|
| before | 2.78, 2.38, 2.84 | 24.0, 23.1, 24.2 |
| after | 2.59, 2.35, 2.99 | 24.1, 23.0, 23.7 |

**What went wrong.**

- After a squeeze to 10 kbit/s had ended, one send never got its reply. A stream's packet used to be stamped and sent even when the queue was full, and only then
  did its sender wait. With many streams on one link, those stamps lay seconds ahead, and outlived the fault. Now the packet stays with its sender until there is room, and queues anew
  if the rate changes. `throttle` had the same flaw.
- The checker takes a reply that is slower than 400 ms for a stalled machine, which excuses everything near it. Once clients share a squeezed link such replies are the rule, and would
  have excused every drop. So the history now says whether a client was at another site than its node. Likewise the start of any throttle excused drops, even if it widened the link.
- I expected a slow read node to keep its plain shops for the whole fault, and suspected the emulation when it did not. The history showed its events 400 ms late throughout.
  But from about 3 s on the node called itself stale and current by turns, probably because its own messages to its upstream are late too. That sends the shops away.

**What the faults do today.** These are single runs with `--regions` and seed 1 on a busy machine, so they are scaled down to 10 validators and 1,000 payments a second.

| run | result |
|---|---|
| `thin-region.json`, with 1.5 and then 12 Mbit/s | The squeezed region's median wait for 'paid' was 13 s, against about 100 ms elsewhere. It was ready again 22 s after the link had widened. 71 purchases were revoked, the slowest verdict took 5.9 s, and two drops broke promise 5. |
| `slow-readers.json` | The worst second's p99 rose from about 200 to 579 ms. With shipped clients the slow nodes cost little, but the pause of eight read nodes kept some shops waiting for 5 s, as it did before clients had distances. |

At full size, on a machine that was short of processors, `thin-region.json` gave a median of 12 s in the squeezed region and two such drops.
On the North American map, 40 validators at 500 a second gave a median of 114 ms in New York and 145 ms in San Jose, and no violation.
