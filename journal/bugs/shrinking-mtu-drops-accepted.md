# A path whose MTU shrank held sub-blocks until they were dropped

**Found by** an independent test of the fixes to the transport: `history/shrinking-mtu-drops-accepted`, which shows it only by chance.

**How it showed.** On links that lost one packet in 100, datagrams over 1,280 bytes began to be lost. Accepted payments were sometimes dropped, although TCP worked.

**Cause.** A sub-block took TCP only if the path already counted as faulty when it was sent. The [probes](small-mtu-now-halts-chain.md) rest for 2 s after a path has passed, which a lossy one has always just done.
Meanwhile the large packets were sent again and again, and held up those behind them.

**Fix.** When a packet is lost a second time and no queue explains that, the sub-blocks that wait for the path take TCP as well. That needs two round trips, and no verdict on the path.
Over four such shrinkings the p99 of 'paid' was 246 to 305 ms, and 294 to 504 before. Neither run dropped a payment.

**Cost.** Some sub-blocks are sent twice on links with heavy loss or very short queues. No row of the scorecard's weathers with full or lossy links moved beyond its noise.
The largest change was in `thin-busy`, where 25 of 100 seeds refused needlessly, against 16.

**Test.** `TestSubBlocksThatAShrunkenMTUHasCaughtTakeTCPInTimeForTheirBlock` in `internal/transport/peer`.
