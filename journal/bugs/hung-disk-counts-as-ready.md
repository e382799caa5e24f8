# A validator whose disk hung counted as ready for a change

> Area: halts.

**Found by** an independent test of the disks: `disks/hung-disk-counts-as-ready`.

**How it showed.** One of three validators had cast no vote for 12 s. An act that removed another was accepted, and halted the chain.

**Cause.** Readiness went by the latest lock, which a validator takes from the others' votes without syncing anything.

**Fix.** `State.CanVote` is the one definition: the validator has rejoined, and no sync of its has waited for over a second. Readiness for a change and the report on the peers use it. A validator whose own disk is stuck says that it is stale and not voting, so `/readyz` and `kestrel status` fail.

**Cost.** Availability: clients and read nodes leave a validator while its disk is stuck.

**Test.** `TestAValidatorWhoseDiskHangsIsNotReadyForAChange`, in `internal/protocol/consensus/trust_test.go`.
