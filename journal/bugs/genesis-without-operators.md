# A failed step gave a network that could never be changed

> Area: answers.

**Found by** following the installation by hand, as a user without the folder for the operators' keys.

**How it showed.** `key new` failed, but the shell had already made empty `.pub` files. `genesis --operators ""` then succeeded on every host, with equal chain ids, and the network ran. Only the line `operators 0` told of it.

**Cause.** An empty list counted as a flag that was left out.

**Fix.** `genesis` refuses an empty list, as `token new` does. The manual also says to check the counts, since a list that is only short looks right to the command.

**Cost.** None.

**Test.** `TestAGenesisRefusesAnEmptyListOfOperators`.
