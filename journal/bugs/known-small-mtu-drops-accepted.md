# Payments are dropped when links begin to lose packets of over 1,000 bytes

> Area: load.

**Found by** an independent check of clients' records: `history/known-small-mtu-drops-accepted`. It is still open.

**How it showed.** 162 of 1,119 accepted sends were dropped. [Dialling again with small segments](mtu-black-hole-for-both-drops-accepted.md) has since ended the stall after about 1.5 s.

**Cause.** A lane learns that a sub-block is lost only when its acknowledgement is overdue, and has accepted more by then. Small sub-blocks pass, and so reopen it.
Nothing can carry the large ones until the connections are replaced, which is after their last slot.

**Attempts.** The figures are sums over ten simulated seeds, with five validators at 300 payments a second and a fault of 5 s. The simulator does not dial again, so it shows what admission alone can do.

| | drops | late verdicts | refusals |
|---|---|---|---|
| unchanged | 1,997 | 2,123 | 73,867 |
| a lane that has shut forgets its link's capacity | 1,982 | 2,016 | 74,570 |
| it also stays shut for a second | 2,586 | 2,416 | 119,735 |

Neither was kept. Datagrams that shrink at the first loss have not been tried.

**Test.** `TestKnownIssueLinksThatBeginToLoseLargePacketsDropPayments` in internal/lab/sim is expected to fail.
