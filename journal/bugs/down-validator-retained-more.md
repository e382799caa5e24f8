# A validator that was down could be removed although it alone kept the old blocks

> Area: storage.

**Found by** reading the check on removals: `operator/down-validator-retained-more` shows it.

**How it showed.** Three validators kept 20 s of history, and the fourth kept all. While it was down, the act that removed it passed.

**Cause.** For a silent validator it was enough that one who stayed lacked nothing that it meant to keep itself.

**Fix.** Validators also report their retentions. One that stays must keep as much as the silent one last reported, or everything if that was never heard.

**Cost.** The report between validators is longer. On a chain where all prune, a validator that has restarted since the silent one fell silent refuses the act: submit it through another, or draft it with `--allow-halt`.

**Test.** `TestASilentValidatorMayLeaveOnlyIfAnotherRetainsAsMuch` in `internal/node/backfill`.
