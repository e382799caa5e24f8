# Six smaller faults in what a node answers, found by reading

> Area: answers.

**Found by** independent tests of the ledger and of hostile input, as leads without scripts.

**How it showed.** None was shown in full. `kestrel_act` said `not_found` with an `as_of` above the act itself. A node that had not caught up answered Ethereum's calls with a code of Kestrel's.
By reading, a slow look-up of a transfer could stop a healthy node as damaged, one address could hold every place for calls that wait for `not_before`, and many filters with one busy account could take gigabytes.
A follower's forged cursor could make a node walk all its history for nothing.

**Cause.** An error's `as_of` was always the head. The check for catching up came before Ethereum's methods. A look-up trusted a row of the index that was newer than its view. The wait cost one call. Each filter had its own list of matches. Steps of finality send nothing, and so were not charged.

**Fix.** `not_found` is as of the final block that it covers. Ethereum's calls get -32002. A row beyond the view's final block is ignored. The wait costs 20 calls. Filters share each account's list, and merge theirs only when an event is written. A follower's cursor may not lag its own lock by more than 512.

**Cost.** None.

**Test.** `TestAnActIsNotFoundAsOfTheFinalBlock`, `TestNoAnswerOrEventPassesAnOldChainOffAsCurrent` and `TestAModestRateCannotHoldEveryPlaceForCallsThatWaitForAPosition` in `internal/node/rpc`,
`TestARowThatIsNewerThanTheViewIsNoDamage` in `internal/state/replica`, `TestAFollowersCursorCannotWalkTheHistory` in `internal/node/relay`, and `TestFiltersWithOneBusyAccountShareItsReceipts` in `internal/node/stream`.
