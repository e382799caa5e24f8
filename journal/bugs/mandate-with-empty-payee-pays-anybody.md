# An empty flag lifted a limit

> Area: answers.

**Found by** an independent test of the clients.

**How it showed.** `key authorize --to ""` made a key that could pay anybody, and `pay --purchase ""` saved nothing.

**Cause.** An empty value passed for a flag that was left out. Only two commands checked.

**Fix.** The parser refuses every empty value, for all commands.

**Cost.** A script must leave out a flag that it has no value for.

**Test.** `TestAnEmptyValueNeverPassesForAFlagThatWasLeftOut` in `internal/cli`.
