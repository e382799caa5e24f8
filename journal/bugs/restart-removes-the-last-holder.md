# A restart removed the last holder of the history without a word

> Area: storage.

**Found by** a review of what the check on removals leaves out: `operator/restart-removes-the-last-holder`.

**How it showed.** A forced restart removed the only validator that had block 1. The runbook told its operator to make sure that it never ran again, and not how to save its blocks.

**Cause.** Lanes check removals, and a restart passes through none.

**Fix.** The draft asks each node what it holds, and is refused if a validator that it leaves behind has more than every other, unless it is given `--give-up-history`. The runbook says how to serve such a folder without its key, and `operator/removed-validators-folder-is-served` tries that.

We weighed checking when the validators consent. A validator counts as a holder only once it has read its history back, which after a crash can take hours, and a refusal would cost a second round of signatures while the chain is down.

**What was left.** Of a validator that did not answer, the draft only warned, until [a later fix](silent-or-rekeyed-holder-is-removed.md).

**Cost.** One more question to each node, and a new parameter of `kestrel_epochs`.

**Test.** `TestARestartDoesNotLeaveTheLastHolderOfABlockBehindUnlessToldTo` in `internal/cli`.
