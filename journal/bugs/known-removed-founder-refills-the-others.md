# A removed founder refills the emptied others with a second chain

> Area: halts.

**Partly open:** see [the known issues](../../docs/known-issues.md#halts).

**Found by** [the simulator](../simulating-forks.md), in seed 21788 of `storm-restarts`. `epochs/known-removed-founder-refills-the-others` shows it on real processes.

**How it showed.** All founders had been prepared again, and had begun a second chain. Two were emptied while the third, which had been removed, ran on. They fetched the second chain from it, and then called themselves abandoned.
The third heard of the later epochs from them, so a second emptying worked. The real chain ran throughout.

**Cause.** An empty disk knows only the genesis, in which the third has a seat. It links and fetches within milliseconds, and the later validators call only once a second.

**Fix.** An empty disk that knows only the genesis fetches nothing in the two seconds that it allows for calls. A committee of up to three waited that long to vote anyway.
A larger one skips the wait if a majority of it is voting, so that the ordinary replacement of a disk is no slower, and strangers who prolong the wait cannot hold it up.

That leaves the founders who are cut off from every later validator, or beside a running majority of four or more second founders. They hear just what a founder hears in a network that never grew, and that one must fetch. So the runbook still says to stop them all first.
`epochs/known-removed-founder-refills-during-a-cut` shows the first case: two of three fetched the second chain, gave no balance from it, and called themselves abandoned when the cut healed.
No longer wait helps, since a cut can outlast it. Nor does the record: the second start needed its loss, and the new one knows only epoch 0.
A node could drop the second chain by itself once it is abandoned, but it never empties its folder, which may be the only record of payments that were called final.

**Cost.** Such a disk begins to fetch up to two seconds later.

**Test.** The script, and `TestAnEmptyDiskWaitsForACallBeforeItFetchesFromFounders` in `internal/protocol/consensus`. `TestARemovedFounderDoesNotRefillTheOthersWithASecondChain` in `internal/node/validator` stages the whole case, which the simulator's seed 21788 no longer draws.
