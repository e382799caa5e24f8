# On slow disks, a validator that started deposed the proposer

> Area: load.

**Found by** an independent check of clients' histories: `history/restart-deposes-a-proposer-that-stays`.

**How it showed.** With syncs of 250 ms, 10 of 15 restarts of a validator that did not propose caused a failover, and verdicts of up to 2 s.

**Cause.** [The proposer keeps its term](slow-syncs-depose-proposers.md) on slow disks, so the round that the validator had saved was still the present one. It allows 600 ms from its start to hear the voters, and its syncs had used that up.
So with the first two peers it took the rest for missing, and opened the next round.

**Fix.** It allows `DiskSlack` more, as the election's other timeout does. That is nothing on quick disks, and 600 ms at 250 ms a sync.

**Cost.** On slow disks, a majority that needs a validator which has just started may wait that much longer for it.
One that started while it was cut off from such a proposer alone then never rejoined. [That is fixed](no-rejoin-behind-a-proposer-that-stays.md).

**Test.** `TestAValidatorThatStartsOnSlowDisksWaitsLongerToHearTheVoters` in `internal/protocol/election`.
