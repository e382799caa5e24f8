# Purchases that the load generators lost

> Area: testing. The purchases that ended unanswered or dropped were lost by the load generators, and not by the nodes.

**The problem.** Runs with faults ended with purchases that were unanswered, or dropped with most of their life left. If the nodes
had lost them, that would break a promise. In all three cases below it was our own load that had stopped trying.

## Unanswered: never sent

`old-backups-rebooted` halts the chain for about 11 s by design, and runs of it left from 3 to 555 of 175,000 purchases unanswered.

We ran it again with the seed of the run that had lost 3, and kept the history. This time 90 were unanswered, all at about 19 s, which is when purchases from 9 s expire.
The history held sends for 174,910 different purchases: exactly 90 too few. No node had ever heard of them.

A plain wallet whose own validator is down looks for another that says that it is well. Six validators were being rebooted at 9 s, and none was well from
9.1 s until 19.7 s. So their purchases waited for ten seconds, and expired. Those of the other validators were sent once, refused as `cut_off`, and counted as refused.

Now a purchase that has not been sent at all goes to any validator that is connected. We could have counted such purchases as refused instead, but nobody had refused them,
and a run would then have offered less than it said.

| run | unanswered | purchases without any send |
|---|---|---|
| 40 validators, before | 90 | 90 |
| 40 validators, after | 0 | 0 |
| 7 validators, with a reboot of 2 s, before | 92 | 92 |
| the same, after | 0 | 0 |

Each is one run. The histories of the earlier runs were not kept, so that they had the same cause is an inference. A first small copy, with a reboot of 300 ms, lost nothing:
the fault needs a validator that is still down when the last of the others has been found stale.

## Dropped: shown, revoked, and not sent again

An independent review traced this one. The generator's shipped wallet forgot a failed send as soon as the shop was shown the purchase. If the showing was then revoked,
nothing started it again. With that and the review's other cures, two runs on 17 starved validators lost 0 and 0 purchases instead of 231 and 34.

The wallet now remembers the failure, and only holds back the next send while the showing stands. It also no longer ends a purchase as dropped while its shop still has it.
The Go client and the TypeScript SDK do not have the fault: after a revocation or a drop they send again, and the SDK's test "track sends again after a revocation" holds that.

## The simulator had it too, and hid it

A drill's shoppers stopped at the first 'paid', and counted it even if it was revoked. A comment said that the benchmark did the same, which was not so.
They now send again once a majority has locked a rival of the partial block that they were shown, and a drill reports how many purchases never reached the locked chain.

| `19-cut-off`, median and worst of 8 seeds | before | after |
|---|---|---|
| purchases lost | 95, 106 | 0, 0 |
| p99 of the worst second, ms | 434, 456 | 637, 684 |

The nodes did not become slower. Earlier figures for drills in which something is revoked were too good.
