# One hung disk and one reboot halted the chain, with a false diagnosis

> Area: halts.

**Found by** an independent test of the disks: `disks/hung-witness-blocks-trust`.

**How it showed.** The rebooted validator named nobody, or said that most disks were empty. `disk trust` failed, or changed nothing.

**Cause.** A validator with a hung disk reports its last synced round for ever. It counted as a witness for the fence, but could never pass it, and it held down the round by which peers are judged.

**Fix.** A status says when a sync has waited for over a second. Such a validator is named as one that is waited for, is left out of that round, and does not stand in the way of `disk trust`.
The wait itself stays: the hung validator may hold a vote that the rebooted one has forgotten.

**Cost.** Protocol: a status has one more flag.

**Test.** `TestAWitnessWhoseDiskHangsIsWaitedForByName`, in `internal/protocol/consensus/trust_test.go`.
