# A validator that got its seat back from a stand-in relied on its old disk, and kept a dead lane

> Area: finality.

**Found by** an independent test of the epochs: `epochs/failback-trusts-old-disk` and `epochs/lane-dead-after-stand-in`.

**How it showed.** A validator was cut off, and rebuilt elsewhere under a new key. Later that key was brought home. The old disk voted at once, and undid a final payment. With the old key back in the seat, its lane dropped every payment instead.

**Cause.** A validator distrusted its disk only if it *saw* an epoch in which it lacked the seat's key. One that had the key before it heard of those epochs carried its trust, and its lane's numbers, across all of them.

**Fix.** Trust is carried only if every epoch since the log's left the seat its key, or gave it one that the validator held early. A key is early once a majority has shown that the epoch had not ended, at most 300 ms before the key was loaded. That is saved with the log, and holds across a proven start that still has the key.
A lane also numbers itself afresh whenever the chain holds a later mark than its own.

**Cost.** Availability: a validator that loads its new key while it is cut off, or once it holds the epoch's last block, now rejoins in the next one. Format: the Raft row is longer, and rows of earlier builds still load.

**Test.** `TestADiskThatMissedAStandInIsOld`, `TestAValidatorThatMissedItsRemovalOpensANewLane` and `TestAKeyThatCameInTimeStaysSoAcrossARestartOfTheProcess`, in `internal/protocol/consensus/trust_test.go`. `TestALaneThatTheChainHasOvertakenIsNumberedAfresh` in `internal/protocol/lane`.
