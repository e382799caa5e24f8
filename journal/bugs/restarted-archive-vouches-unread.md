# An archive let validators prune what it had not read back

> Area: storage.

**Found by** a review of who checks for holders: `operator/restarted-archive-vouches-unread`.

**How it showed.** An archive's signed payments were damaged while it was stopped. After its start it vouched for them at once, and the validators pruned theirs before it had found the damage. Then no node had them.

**Cause.** Only the reports among validators asked whether a node had read its history back. The answer that releases pruning did not, and nor did the one on which a forced restart's draft relies.

**Fix.** Both do now.

**Cost.** After an archive starts, or finds or mends damage, validators that name only that one do not prune until it has read everything: hours for each terabyte, during which they log `not pruning`.
For as long, a forced restart's draft does not count such a node as a holder, and may need `--give-up-history`.

**What was left** (pruning [has since been cured](../giving-up-a-copy.md))**.** Both rely on the latest round of reading, and not on a new one. We did not try a new one. Pruning is continuous, so each of its steps would need its own, and would save only damage from the last round before
the archive becomes the only holder for good; two archives cover that. For a draft it would keep a halted chain waiting for hours, and a restart erases no folder.

**Test.** `TestAnArchiveThatHasYetToReadItsHistoryBackLetsNobodyPrune` in `internal/node/backfill`, and `TestANodeThatHasYetToReadItsHistoryBackClaimsNoneOfIt` in `internal/node/rpc`.
