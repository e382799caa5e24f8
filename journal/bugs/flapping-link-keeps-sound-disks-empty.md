# One flapping link kept sound disks empty for as long as it flapped

> Area: halts.

**Found by** an independent test of the fixes to rejoining: `epochs/flapping-link-keeps-sound-disks-empty`.

**How it showed.** All hosts rebooted, and their validators were started twice. One link was lost for half a second in every four. The chain never resumed, and the validators said that they had no data.

**Cause.** A disk whose last process never voted [is taken for a copy](archive-copy-resumes-chain-past-a-read-node.md), and waited until every peer had been in touch for 6 s without a break. So did `disk trust`.

**Fix.** The time for which a peer's present process has been in touch adds up across breaks of up to 2 s. After [a longer one](returning-validator-gives-its-read-node-no-time.md), or with a new process, it begins at 0.

**Cost.** None. Such disks still count as empty for those 6 s, which a link that keeps failing for over 2 s still prolongs.

**Test.** `TestAFlappingLinkOnlyHoldsUpTheWaitForAPeersReadNodes` in `internal/node/validator`.
