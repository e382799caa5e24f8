# Coming back

[An independent review](../audit/REPORT.md) on 40 virtual machines found two things about nodes that return from an outage.

## Current too soon

A split of 20 and 20 let only one side see the votes that made a block final. When it healed 10 s later, the other side got a new partial block
40 ms before it got a new certificate. For those 40 ms its nodes called themselves current, and gave final balances that were 10 s old.

Freshness had been judged by the head alone, on validators, on read nodes and in the simulator's check. Now the lock must be recent too (8575027).
With that rule added the simulator finds the old behaviour at seed 54. The review of the fix found that a relay could then keep a read node stale for ever by passing on
partial blocks without certificates, so such an upstream is now left after a second.

I first let a lock be 1.5 s old, to leave room for a backlog. The next review then caught a validator, amid failing links, giving balances 1.2 s old as current.
Its limit is a second, and a node under such a backlog does better to say that it is stale. So it is now 900 ms, and 800 on a read node.

## Catching up too slowly

After 20 s away at 25,000 payments a second, validators took 10 to 16 s to accept payments again. I first suspected the limit on what a peer may be served,
which is 30 times the chain's rate. The time went on waiting: for each megabyte's round trip before asking for the next, and for 350 ms of every second, in case Raft would bring the rest.
Now the next request leaves before the last answer is executed, answers grow to 4 MiB on a quick link, and a validator that was far behind does not pause for Raft.

| | before | after (8575027) |
|---|---|---|
| 4 of 10 cut off for 12 s, on one machine | 3.2 s | 1.9 and 1.8 s |
| 19 of 40 cut off for 20 s, on separate hosts, in the review's runs | 10 to 16 s | 4 to 7 s |

In a run of our own two slow hosts still took 9 and 11 s. And when 17 validators needed 12 s of history from just two, the chain, which needed them all, stood still for 7.1 s, no
less than before. The two sources are the likely limit. Since 280feee a validator keeps looking for a nearer one, which has not been measured.

A restart also replays up to 60 blocks. Reading and hashing them now goes on side by side. After a power loss seven validators opened their disks in 0.6 to 1.7 s;
40 had earlier taken 1 to 7 s, and one 11 s. Those are different machines, so it is no strict comparison.
