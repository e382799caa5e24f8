# A removed founder refills the emptied others with a second chain

**Found by** [the simulator](../simulating-forks.md), in seed 21788 of `storm-restarts`. `epochs/known-removed-founder-refills-the-others` shows it on real processes.

**How it showed.** All founders had been prepared again, and had begun a second chain. Two were emptied while the third, which had been removed, ran on. They fetched the second chain from it, and then called themselves abandoned.
The third heard of the later epochs from them, so a second emptying worked. The real chain ran throughout.

**Cause.** An empty disk knows only the genesis, in which the third has a seat. It links and fetches within milliseconds, and the later validators call only once a second.

**Still open.** Until such a call, it hears just what a founder hears that has lost its disk in a network that never grew, and that one must fetch.
Waiting two seconds before fetching would cure it while the later validators are in reach, and delay every lost disk as long. We have not tried that.

**Test.** The script, and `TestKnownIssueARemovedFounderRefillsTheOthersWithASecondChain` in `internal/lab/sim`, by chance.
