# Statuses and probes flood links that have just shrunk

> Area: load.

This mends a part of [a known issue](known-thin-links.md), which stays open.

**Found by** a run of `scenarios/thin-links.json` with 40 validators, which gave 552 late verdicts, of up to 1,847 ms. It was traced in the simulator. `history/known-thin-links` is the script for the known issue.

**How it shows.** Forty validators carry 5,000 payments a second, and all links shrink to 6 Mbit/s. What was accepted in the next 300 ms takes over a second to spread, so its block is kept open, and is then slow to lock.

**Cause.** There were three.

- A validator that heard a peer after 300 ms of silence sent a status at once, since that peer needs its echo. But it sent that to everyone. A full link loses statuses, so many peers seemed silent,
  and each answer filled the links further. In the worst 100 ms of one trace, statuses, acknowledgements and probes came to 4.7 MB, on links that could carry 3.
- Every path sent a probe of the largest size after a loss, although one that is lost in a queue proves nothing.
- Each lane could take ten payments at once however low its limit was. For forty lanes that is most of a beat's load, accepted after the alarm.

**Fix.** The early status goes only to the peer that awaits it. A path that is not faulty sends no probe within 150 ms of a long queue. While links are short of room and late, a lane's least burst is two.

These are 16 simulated seeds of that shrinking, with 20 read nodes. Each row adds one change to the one before.

| | slowest verdict at a read node, mean | worst | seeds with a late one | seeds with a drop |
|---|---|---|---|---|
| before | 1,451 ms | 1,761 ms | 5 | 6 |
| statuses | 1,362 ms | 1,547 ms | 3 | 3 |
| probes | 1,313 ms | 1,595 ms | 1 | 1 |
| burst | 1,240 ms | 1,429 ms | 0 | 0 |

**What remains.** The slowest single validator still learned of a verdict after up to 1,635 ms. The scenario has not been run again on real processes.
With five validators at 0.5 Mbit/s, 24 of 32 simulated seeds still had a late verdict, against 29, and 3 had a drop, against 11.

**Cost.** This was measured together with the cures for [large packets](one-link-losing-large-packets-closes-lanes.md) and [a shrinking MTU](shrinking-mtu-drops-accepted.md).
In `shrink-short-queues`, 57 of 250 seeds had a needless refusal, against 32. Late verdicts (11 against 13) and drops (0 against 2) did not rise there.
Of 2,100 small runs of 21 kinds, 260 had some miss, before and after. 13 had a late verdict against 18, and 11 a drop against 9. The kinds at full load were not run.

**What else was tried.** Keeping statuses 100 ms apart while heartbeats queue gained nothing. Nor did repeating only one older vote in each status.

**Tests.** `TestOnlyThePeerThatWasSilentGetsAStatusAheadOfTime` in `internal/protocol/consensus`, `TestNoProbeIsSentIntoALongQueueUnlessThePathIsFaulty` in `internal/transport/datagram`,
and `TestALaneHasNoBurstToSpendOnLinksThatHaveJustFilled` in `internal/protocol/admission`.
