# `disk trust` made empty disks proven if the survivor was silent just then

> Area: finality.

**Found by** a test that followed the leads in the core: `leads-core/trust-ignores-silent-survivor`.

**How it showed.** Two of three disks were lost. The survivor was paused while the operators gave their orders, and the empty disks resumed without a final payment that it held.

**Cause.** The order had two meanings, and took one by who was in touch at that instant. With anyone absent, a disk that was known to be empty became one that "has forgotten nothing".

**Fix.** The meaning now follows from the disk. An empty one is *written off*, which counts only while every validator answers, so the chain goes on from the longest log of all. If any is absent, the order is refused and names it. Going on without that one takes `--without`. The command says which it did.

**Cost.** Availability: an empty disk needs `--without` where the plain order used to do. Protocol: a status has one more flag.

**Test.** `TestEmptyDisksGoOnWithoutASurvivorOnlyIfItIsNamed`, in `internal/protocol/consensus/trust_test.go`.
