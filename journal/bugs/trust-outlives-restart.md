# An order to trust a disk outlived the restart that should end it

> Area: finality.

**Found by** independent tests of the disks and of the operators' tools: `disks/trust-outlives-restart` and `operator/disk-trust-outlives-restart`.

**How it showed.** An operator vouched for a disk, saw that it was a backup, and restarted the validator to take that back. The disk still counted as proven, and the chain resumed without a final payment.

**Cause.** The order raised the same field that records what a disk has earned, and every commit saves that field. The request was also a file that the validator obeyed whenever it became useful, even after its command had been killed.

**Fix.** The order is a field of the election, which nothing saves (`election/word.go`). A peer that found its fence with the help of a witness gives the fence up if that witness takes its word back, and the rest are too few.
The request now carries a deadline, and the validator answers it with what it did, or why not.

**Cost.** None in speed. The files through which `disk trust` talks to the validator have changed, so the command and the validator must be of one build.

**Test.** `TestAnOrderToTrustADiskEndsWithItsProcess`, `TestAnOrderToWriteADiskOffEndsWithItsProcess` and `TestAFenceFallsWithTheWordThatItRestedOn`, in `internal/protocol/consensus/trust_test.go`. `TestAnOrderWhoseCommandWasKilledIsNotObeyedLater` in `internal/node/validator`.
