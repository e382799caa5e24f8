# A stranger's idle calls kept empty disks from fetching

> Area: strangers.

**Found by** an independent test of the epochs: `epochs/idle-callers-keep-empty-disks-from-fetching`. [An earlier fix](known-removed-founder-refills-the-others.md) had brought it in.

**How it showed.** Two of four validators got new disks in epoch 0. One address without a key made four idle calls a second, and the chain stood still until it stopped.

**Cause.** The wait for later validators' calls begins again whenever a caller is turned away. That was meant for committees of up to three, which could otherwise fork. The wait to fetch used the same deadline, in any committee without a voting majority.

**Fix.** A larger committee waits to fetch only until the first deadline. What that wait guards against costs another emptying, and no payment of the real chain.

**Cost.** In such a committee, a stranger who crowds later validators out for those two seconds, or a pause as long, is like [a cut](known-removed-founder-refills-the-others.md).

**Test.** `TestStrangersWhoPutOffTheWaitForCallsDoNotKeepALargeCommitteeHalted` in `internal/protocol/consensus`.
