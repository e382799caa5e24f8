# Webhooks went wrong around a group's file that was mended, or written slowly

> Area: index.

**Found by** an independent test of [the fix for a new member's first sale](new-members-first-sale-is-never-announced.md).

**How it showed.** After a mistake was mended, a new member's `hold.expired` came before its `hold.placed`. While a mistake lasted, a restart of the database held back the ends of all holds and requests. A file that a script took seconds to rewrite lost the webhooks of its later rows. Reading the code showed two more: a request of a member that had just joined could not be watched, and `hold.expired` said `final` to an endpoint at `sealed`.

**Cause.** Whether a paused endpoint was behind was guessed from whether it had been paused before. A file counted as whole after half a second.

**Fix.** An endpoint is behind exactly while some span is owed about its known members. A paused one works that span off too, and starts again whenever it gains a member. A file that has lost members may regain them for a minute. If none comes back, nothing is read again. A second independent test lost webhooks by restarting the index within that minute, so a file that is under a minute old at the start may grow too.

**Limit.** A writer that pauses for over a minute looks like a removal. The manual says to rename the file into place then. Taking every fresh file for a half-written one [was a bug of its own](fresh-group-file-counts-as-half-written.md).

**Test.** `TestARestartWhileAGroupsFileIsWrittenLosesNoWebhook`, `TestTheHoldOfAMemberThatAMistakeHidExpiresAfterItIsPlaced`, `TestAMistakeInAGroupsFileHoldsBackNoEndAfterTheDatabaseIsOpenedAgain`, `TestAMemberThatASlowlyWrittenFileHidMissesNothing` and `TestANewMembersRequestCanBeWatchedAtOnce`.
